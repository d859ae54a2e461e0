"""Stock migration tools leave the same schema and rows on Kintsugi as on PostgreSQL.

Each tool has three migrations that succeed, and a fourth that fails after it has changed rows.
"""

import contextlib
import os
import re
import shutil
import sys
from pathlib import Path

import psycopg
import pytest

from harness import run_command
from schema_scripts import drop_all_objects

PROJECTS = Path(__file__).parent / "migration_tools"
SCHEMA_QUERIES = [
    """SELECT table_name::text, column_name::text, data_type::text, character_maximum_length,
              is_nullable::text, column_default IS NULL
       FROM information_schema.columns WHERE table_schema = 'public'""",
    """SELECT conname, contype, condeferred FROM pg_constraint c
       JOIN pg_namespace n ON n.oid = connamespace WHERE nspname = 'public'""",
    # Text has only the C collation, so the pattern operator classes are the default ones.
    """SELECT indexdef FROM pg_indexes
       WHERE schemaname = 'public'""",
]


class Project:
    """Runs a tool's commands against one database, and records what they do."""

    def __init__(self, url, directory):
        self.url = url
        self.directory = directory
        self.observations = []
        directory.mkdir()
        self.environment = {**os.environ, "DATABASE_URL": url, "PYTHONPATH": str(directory)}
        for key, value in psycopg.conninfo.conninfo_to_dict(url).items():
            self.environment["PGDATABASE" if key == "dbname" else f"PG{key.upper()}"] = value

    def copy_files(self, name, destination="."):
        shutil.copytree(PROJECTS / name, self.directory / destination, dirs_exist_ok=True)

    @contextlib.contextmanager
    def hide_file(self, name):
        hidden_path = (self.directory / name).rename(self.directory / "hidden")
        yield
        hidden_path.rename(self.directory / name)

    def run_tool(self, *arguments, **options):
        return run_command(*arguments, cwd=self.directory, env=self.environment, **options)

    def record_migration(self, *arguments, expected_error=None):
        result = self.run_tool(*arguments, check=expected_error is None)
        if expected_error is not None:
            assert result.returncode != 0 and expected_error in result.stdout + result.stderr
        with psycopg.connect(self.url, autocommit=True) as connection:
            results = [connection.execute(query).fetchall() for query in SCHEMA_QUERIES]
            for table in sorted({row[0] for row in results[0]}):
                columns = sorted(f'"{row[1]}"' for row in results[0]
                                 if row[0] == table and not row[2].startswith("timestamp"))
                results.append(
                    connection.execute(f"SELECT {', '.join(columns)} FROM {table}").fetchall())
        self.observations += [(arguments, sorted(rows, key=repr)) for rows in results]

    def record_output(self, *arguments):
        self.observations.append(self.run_tool(*arguments).stdout)


def run_django(project):
    project.copy_files("django_project")
    project.environment["DJANGO_SETTINGS_MODULE"] = "settings"
    django = [sys.executable, "-m", "django"]
    with project.hide_file("freight/migrations/0004_fail.py"):
        project.record_migration(*django, "migrate")
    project.record_migration(*django, "migrate", expected_error="is duplicated")
    project.record_migration(*django, "loaddata", "users.json")
    for command in ("showmigrations", "inspectdb", "dumpdata"):
        project.record_output(*django, command)
    project.record_migration(*django, "migrate", "freight", "zero")
    project.record_migration(*django, "flush", "--noinput")
    project.record_migration(*django, "migrate", "contenttypes", "zero")


def run_alembic(project):
    alembic = [sys.executable, "-m", "alembic"]
    project.run_tool(*alembic, "init", "scripts")
    project.copy_files("alembic_versions", "scripts/versions")
    settings = project.directory / "alembic.ini"
    settings.write_text(re.sub("driver://.*", project.url.replace("%", "%%"), settings.read_text()))
    project.record_migration(*alembic, "upgrade", "3")
    project.record_migration(*alembic, "upgrade", "head", expected_error="is violated")
    project.record_output(*alembic, "current")
    project.record_migration(*alembic, "downgrade", "1")
    project.record_migration(*alembic, "upgrade", "3")
    project.record_migration(*alembic, "downgrade", "base")


def run_rails(project):
    project.copy_files("rails_project")
    project.record_migration("rake", "db:migrate", "VERSION=3")
    schema_path = project.directory / "db/schema.rb"
    # Each server lists its own built-in extension.
    schema = schema_path.read_text().replace('extension "kintsugi"', 'extension "plpgsql"')
    project.observations.append(schema)
    project.record_migration("rake", "db:migrate", expected_error="is violated")
    project.record_migration("rake", "db:rollback", "STEP=3")
    schema_path.write_text(schema)
    project.record_migration("rake", "db:schema:load")


def run_knex(project):
    project.copy_files("knex_project")
    project.run_tool("npm", "ci", "--ignore-scripts", "--no-audit")
    knex = "node_modules/.bin/knex"
    with project.hide_file("migrations/4_violate_check.js"):
        for command in ("migrate:latest", "migrate:down", "migrate:up"):
            project.record_migration(knex, command)
    project.record_migration(knex, "migrate:latest", expected_error="is violated")
    project.record_migration(knex, "migrate:rollback", "--all")


@pytest.mark.parametrize("run_migrations", [run_django, run_alembic, run_rails, run_knex])
def test_tool_matches_postgresql(module_cluster, postgres_url, tmp_path, run_migrations):
    drop_all_objects(module_cluster)
    postgres = Project(postgres_url, tmp_path / "postgres")
    kintsugi = Project(module_cluster.url, tmp_path / "kintsugi")
    run_migrations(postgres)
    run_migrations(kintsugi)
    for actual, expected in zip(kintsugi.observations, postgres.observations, strict=True):
        assert actual == expected
    module_cluster.assert_placements_match()
