# Schemas, databases, enums, domains and extensions

An enum value is stored as a text sort key. Integer keys run out of gaps, and storing the label
would make RENAME VALUE rewrite rows. The key of an added value ends in a [hash of its label](bugs/lost-enum-value-is-reused.md).
A domain is its base type with hidden check constraints.
Stored expressions refer to objects by identifier (src/sql/stored_names.h).

## What went wrong

- The first attempt was one change of 228 files, and conflicted with functions and triggers, which were written at the same time.
- A trigger's `WHEN` was stored as written, so it meant whatever the writing session's `search_path` made of it. It is now recorded like a view's query.
- A `citext` check dumped as `email <> 'Root'::public.citext`. `pg_dump` empties `search_path`, so PostgreSQL restored it as a comparison of `text`,
  without an error. Stored expressions now name the operator's schema. The test finds such faults by loading the dump into PostgreSQL and dumping it again.
