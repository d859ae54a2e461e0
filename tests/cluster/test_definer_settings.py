"""Code that runs with its owner's privileges cannot take over its caller's session."""

import pytest

from schema_scripts import compare_script


@pytest.mark.parametrize("index, command", enumerate([
    "RESET ROLE", "SET ROLE NONE", "SET LOCAL ROLE kintsugi", "RESET SESSION AUTHORIZATION",
    "PERFORM set_config('role', 'none', false)", "RESET ALL"]))
def test_definer_function_cannot_change_the_role(module_cluster, postgres_url, index, command):
    compare_script(module_cluster, postgres_url, f"""
        BEGIN;
        CREATE ROLE definer_{index};
        GRANT CREATE ON SCHEMA public TO definer_{index};
        SET ROLE definer_{index};
        CREATE FUNCTION change_role() RETURNS int LANGUAGE plpgsql SECURITY DEFINER AS
            $$ BEGIN {command}; RETURN 1; END $$;
        SELECT change_role();
        SELECT current_user;
        ROLLBACK""")


def test_refresh_undoes_the_settings_of_the_view(module_cluster, postgres_url):
    compare_script(module_cluster, postgres_url, """
        BEGIN;
        CREATE FUNCTION set_path() RETURNS int LANGUAGE plpgsql AS
            $$ BEGIN SET search_path = other, public; SET LOCAL lock_timeout = 9000; RETURN 1; END
            $$;
        CREATE MATERIALIZED VIEW report AS SELECT set_path();
        SHOW search_path;
        REFRESH MATERIALIZED VIEW report;
        SHOW search_path;
        SHOW lock_timeout;
        TABLE report;
        ROLLBACK""")
