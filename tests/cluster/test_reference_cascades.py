"""The order and the checks of the referential actions that one reference write causes."""

import pytest

from schema_scripts import compare_script, drop_all_objects

# "REFERENCE t" makes t a reference table, and "WRITE statement" is the statement under test.
ORDERS = """
    CREATE TABLE tenants (tenant_id int PRIMARY KEY);
    REFERENCE tenants;
    CREATE TABLE orders (id int, tenant_id int REFERENCES tenants {}, PRIMARY KEY (id, tenant_id));
    DISTRIBUTE orders;
    CREATE TABLE children (id int, tenant_id int REFERENCES tenants {},
                           FOREIGN KEY (id, tenant_id) REFERENCES orders {});
    DISTRIBUTE children;
    INSERT INTO tenants VALUES (1), (5);
    INSERT INTO orders VALUES (7, 1), (7, 5);
    INSERT INTO children VALUES (7, 1), (7, 5);
    WRITE {} WHERE tenant_id = 1;
"""
ROUTES = """
    CREATE TABLE depots (code text PRIMARY KEY);
    REFERENCE depots;
    CREATE TABLE routes (origin text REFERENCES depots ON UPDATE CASCADE,
                         destination text REFERENCES depots ON UPDATE CASCADE,
                         PRIMARY KEY (origin, destination));
    REFERENCE routes;
    CREATE TABLE children (id int, origin text {0}, destination text {0},
                           FOREIGN KEY (origin, destination) REFERENCES routes ON UPDATE CASCADE);
    DISTRIBUTE children;
    INSERT INTO depots VALUES ('ams'), ('ber');
    INSERT INTO routes VALUES ('ams', 'ber'), ('ber', 'ber');
    INSERT INTO children VALUES (1, 'ams', 'ber'), (2, 'ber', 'ber');
    WRITE UPDATE depots SET code = upper(code);
"""
DELETE = "DELETE FROM tenants"
SCRIPTS = {
    "two_deletes": ORDERS.format("ON DELETE CASCADE", "ON DELETE CASCADE", "", DELETE),
    "two_updates": ORDERS.format("ON UPDATE CASCADE", "ON UPDATE CASCADE", "",
                                 "UPDATE tenants SET tenant_id = 2"),
    "set_null_before_nested_delete": ORDERS.format("ON DELETE CASCADE", "ON DELETE SET NULL",
                                                   "ON DELETE CASCADE", DELETE),
    "deferred_check_after_nested_update": ORDERS.format(
        "ON UPDATE CASCADE", "INITIALLY DEFERRED", "ON UPDATE CASCADE",
        "UPDATE tenants SET tenant_id = 2"),
    "key_changes_twice": ROUTES.format(""),
    "child_changes_twice": ROUTES.format("REFERENCES depots ON UPDATE CASCADE"),
    "deferred_check_before_cascade": """
        CREATE TABLE zones (id int PRIMARY KEY);
        REFERENCE zones;
        CREATE TABLE children (id int, a int REFERENCES zones INITIALLY DEFERRED,
                               b int REFERENCES zones ON DELETE CASCADE);
        DISTRIBUTE children;
        INSERT INTO zones VALUES (1);
        INSERT INTO children VALUES (1, 1, 1);
        WRITE DELETE FROM zones;
    """,
    "older_table_cascades_later": """
        CREATE TABLE zones (id int PRIMARY KEY);
        CREATE TABLE regions (id int PRIMARY KEY);
        ALTER TABLE zones ADD FOREIGN KEY (id) REFERENCES regions ON DELETE CASCADE;
        REFERENCE regions;
        REFERENCE zones;
        CREATE TABLE children (id int, a int REFERENCES zones,
                               b int REFERENCES regions ON DELETE CASCADE);
        DISTRIBUTE children;
        INSERT INTO regions VALUES (1);
        INSERT INTO zones VALUES (1);
        INSERT INTO children VALUES (1, 1, 1);
        WRITE DELETE FROM regions;
    """,
    "rounded_key": """
        CREATE TABLE rates (rate numeric(5, 2) PRIMARY KEY);
        REFERENCE rates;
        CREATE TABLE children (id int, rate numeric(4, 1) REFERENCES rates ON UPDATE CASCADE);
        DISTRIBUTE children;
        INSERT INTO rates VALUES (7.5);
        INSERT INTO children VALUES (1, 7.5);
        WRITE UPDATE rates SET rate = 7.75;
    """,
    "other_cascading_key": """
        CREATE TABLE tenants (id int PRIMARY KEY);
        REFERENCE tenants;
        CREATE TABLE depots (tenant_id int, id int, PRIMARY KEY (tenant_id, id));
        REFERENCE depots;
        CREATE TABLE children (id int, tenant_id int REFERENCES tenants ON UPDATE CASCADE,
            depot_id int, FOREIGN KEY (tenant_id, depot_id) REFERENCES depots ON UPDATE CASCADE);
        DISTRIBUTE children;
        INSERT INTO tenants VALUES (1);
        INSERT INTO depots VALUES (1, 1), (1, 2);
        INSERT INTO children VALUES (1, 1, 1);
        WRITE UPDATE depots SET id = 3 WHERE id = 2; UPDATE tenants SET id = 2;
    """,
    "check_in_the_session_time_zone": """
        CREATE TABLE zones (id int PRIMARY KEY);
        REFERENCE zones;
        CREATE TABLE children (id int, zone_id int REFERENCES zones ON DELETE SET NULL,
                               seen timestamptz CHECK (seen::date = '2020-01-02'));
        DISTRIBUTE children;
        INSERT INTO zones VALUES (1);
        SELECT 1; SET LOCAL timezone = 'Asia/Tokyo'; INSERT INTO children VALUES (1, 1, '1/2/2020');
        WRITE SET LOCAL timezone = 'Asia/Tokyo'; DELETE FROM zones;
        ALTER TABLE children DROP seen;
    """,
}


@pytest.mark.parametrize("mode", ["reference_write", "mixed_transaction", "plain_tables"])
@pytest.mark.parametrize("name", SCRIPTS)
def test_actions_match_postgresql(module_cluster, postgres_url, name, mode):
    drop_all_objects(module_cluster)
    lines = ["CREATE TABLE audits (id int);"]
    for line in map(str.strip, SCRIPTS[name].splitlines()):
        keyword, _, rest = line.partition(" ")
        if keyword == "REFERENCE" and mode != "plain_tables":
            lines.append(f"SELECT 1 FROM create_reference_table('{rest.rstrip(';')}');")
        elif keyword == "WRITE":
            audit = "INSERT INTO audits VALUES (1); " if mode == "mixed_transaction" else ""
            lines.append(audit + rest)
        elif keyword != "REFERENCE":
            lines.append(line)
    compare_script(module_cluster, postgres_url, "\n".join([*lines, "TABLE children"]),
                   "plain" if mode == "plain_tables" else "distributed")


@pytest.mark.parametrize("kind", ["plain", "reference"])
def test_a_cascade_reaches_a_row_that_the_update_changes_later(module_cluster, postgres_url, kind):
    drop_all_objects(module_cluster)
    compare_script(module_cluster, postgres_url, """
        CREATE TABLE nodes (id int PRIMARY KEY, parent_id int REFERENCES nodes ON UPDATE CASCADE);
        DISTRIBUTE nodes;
        INSERT INTO nodes VALUES (1, NULL), (2, NULL);
        UPDATE nodes SET id = CASE id WHEN 1 THEN 10 ELSE id END, parent_id = nullif(id - 1, 0);
        TABLE nodes;
    """, kind)


@pytest.mark.parametrize("mode, writes", [
    ("INITIALLY DEFERRED", "DELETE FROM depots; DELETE FROM carriers"),
    ("INITIALLY DEFERRED", "DELETE FROM depots; DELETE FROM carriers WHERE id = 1"),
    ("INITIALLY DEFERRED", "DELETE FROM depots"),
    ("INITIALLY DEFERRED", "SET CONSTRAINTS ALL IMMEDIATE; DELETE FROM depots; "
                           "DELETE FROM carriers"),
    ("INITIALLY DEFERRED", "DELETE FROM depots; SET CONSTRAINTS ALL IMMEDIATE; "
                           "DELETE FROM carriers"),
    ("DEFERRABLE", "DELETE FROM depots; DELETE FROM carriers"),
    ("DEFERRABLE", "SET CONSTRAINTS ALL DEFERRED; DELETE FROM depots; DELETE FROM carriers")])
def test_deferred_key_outlasts_the_cascade_of_one_reference_write(module_cluster, postgres_url,
                                                                  mode, writes):
    drop_all_objects(module_cluster)
    compare_script(module_cluster, postgres_url, f"""
        CREATE TABLE depots (id int PRIMARY KEY);
        CREATE TABLE carriers (id int PRIMARY KEY);
        SELECT 1 FROM create_reference_table('depots');
        SELECT 1 FROM create_reference_table('carriers');
        CREATE TABLE routes (id int PRIMARY KEY REFERENCES depots ON DELETE CASCADE);
        DISTRIBUTE routes;
        CREATE TABLE trips (id int, carrier_id int REFERENCES carriers ON DELETE CASCADE);
        DISTRIBUTE trips;
        ALTER TABLE trips ADD FOREIGN KEY (id) REFERENCES routes {mode};
        INSERT INTO depots VALUES (1), (2);
        INSERT INTO carriers VALUES (1), (2);
        INSERT INTO routes VALUES (1), (2);
        INSERT INTO trips VALUES (1, 1), (2, 2);
        BEGIN; {writes}; COMMIT;
        ROLLBACK;
        TABLE trips;
        TABLE depots;
    """, "distributed")
