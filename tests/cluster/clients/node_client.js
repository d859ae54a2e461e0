// Exercises node-postgres. Argument: URL. Prints "ok" on success.
const assert = require("node:assert/strict");
const { Pool } = require("pg");

async function main() {
  const pool = new Pool({ connectionString: process.argv[2], max: 4 });
  await pool.query(
    "CREATE TABLE node_items (id integer PRIMARY KEY, tags text[], body jsonb, seen_at timestamptz)");
  await pool.query("SELECT create_distributed_table('node_items', 'id')");
  const items = Array.from({ length: 50 }, (_, id) => (
    { id, tags: ["a b", `"${id}"`], body: { id }, seen_at: new Date(1700000000123 + id) }));
  await Promise.all(items.map((item) => pool.query(
    { name: "insert", text: "INSERT INTO node_items VALUES ($1, $2, $3, $4)" },
    Object.values(item))));
  assert.deepEqual((await pool.query("SELECT * FROM node_items ORDER BY id")).rows, items);

  const client = await pool.connect();
  await client.query("BEGIN");
  const deletion = await client.query("DELETE FROM node_items WHERE id = ANY($1)", [[1, 2, 99]]);
  assert.equal(deletion.rowCount, 2);
  await assert.rejects(client.query("INSERT INTO node_items (id) VALUES ($1)", [3]),
    { code: "23505", constraint: "node_items_pkey" });
  await client.query("ROLLBACK");
  client.release();
  assert.equal((await pool.query("SELECT count(*) FROM node_items")).rows[0].count, "50");
  await pool.end();
  console.log("ok");
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
