# Code with its owner's privileges could take over its caller's session

A tester, a model, made a role a superuser: its materialized view's function set `search_path`, a superuser refreshed the view, and that superuser's next query ran the role's code. A `SECURITY DEFINER` function could also `RESET ROLE` for its caller.

Both ran as the owner, but changed the caller's settings without restriction. As in PostgreSQL, a refresh now restores all settings, and `role` and `session_authorization` cannot be set under an owner's privileges (`42501`).

Test: `test_definer_settings.py`, which compares with PostgreSQL.
