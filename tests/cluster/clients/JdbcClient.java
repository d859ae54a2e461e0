import java.math.BigDecimal;
import java.sql.*;
import java.time.OffsetDateTime;
import java.util.*;

/** Exercises the JDBC driver. Arguments: URL, user, password. Prints "ok" on success. */
public class JdbcClient {
  static final int ROW_COUNT = 500;
  static final OffsetDateTime TIME = OffsetDateTime.parse("2024-02-29T12:30:00.123456Z");

  static void assertEquals(Object expected, Object actual) {
    if (!Objects.equals(expected, actual)) throw new AssertionError(expected + " != " + actual);
  }

  static List<String> readColumn(ResultSet rows, String name) throws SQLException {
    List<String> values = new ArrayList<>();
    while (rows.next()) values.add(rows.getString(name));
    return values;
  }

  static void insertBatch(Connection connection) throws SQLException {
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO jdbc_items VALUES (?, ?, ?, ?, ?)")) {
      for (int id = 1; id <= ROW_COUNT; id++) {
        insert.setLong(1, id);
        insert.setString(2, "item " + id);
        insert.setBigDecimal(3, BigDecimal.valueOf(id, 2));
        insert.setObject(4, TIME);
        insert.setBytes(5, new byte[] {0, (byte) id});
        insert.addBatch();
      }
      assertEquals(ROW_COUNT, Arrays.stream(insert.executeBatch()).sum());
    }
  }

  /** The driver switches to a named statement and binary results after five executions. */
  static void readByKey(Connection connection) throws SQLException {
    try (PreparedStatement select =
        connection.prepareStatement("SELECT * FROM jdbc_items WHERE id = ?")) {
      for (int id = 1; id <= 12; id++) {
        if (id == 10) connection.createStatement().execute("ALTER TABLE jdbc_items ADD extra int");
        select.setInt(1, id);
        ResultSet row = select.executeQuery();
        assertEquals(true, row.next());
        assertEquals("item " + id, row.getString("name"));
        assertEquals(BigDecimal.valueOf(id, 2), row.getBigDecimal("price"));
        assertEquals(TIME, row.getObject("seen_at", OffsetDateTime.class));
        assertEquals((byte) id, row.getBytes("data")[1]);
        assertEquals(id < 10 ? 5 : 6, row.getMetaData().getColumnCount());
      }
    }
  }

  static void runTransaction(Connection connection) throws SQLException {
    connection.setAutoCommit(false);
    Statement statement = connection.createStatement();
    Savepoint savepoint = connection.setSavepoint();
    try {
      statement.executeUpdate("INSERT INTO jdbc_items (id) VALUES (1)");
      throw new AssertionError("the duplicate key was accepted");
    } catch (SQLException error) {
      assertEquals("23505", error.getSQLState());
    }
    connection.rollback(savepoint);
    assertEquals(1, statement.executeUpdate("DELETE FROM jdbc_items WHERE id = 1"));
    statement.setFetchSize(7);
    List<String> ids = readColumn(statement.executeQuery("SELECT id FROM jdbc_items"), "id");
    assertEquals(ROW_COUNT - 1, new HashSet<>(ids).size());
    connection.commit();
    connection.setAutoCommit(true);
  }

  static void readMetadata(Connection connection) throws SQLException {
    DatabaseMetaData metadata = connection.getMetaData();
    assertEquals(true, connection.isValid(5));
    assertEquals(Connection.TRANSACTION_READ_COMMITTED, connection.getTransactionIsolation());
    assertEquals(List.of("jdbc_items"),
        readColumn(metadata.getTables(null, "public", "jdbc%", new String[] {"TABLE"}),
            "TABLE_NAME"));
    assertEquals(List.of("int8", "text", "numeric", "timestamptz", "bytea", "int4"),
        readColumn(metadata.getColumns(null, "public", "jdbc_items", "%"), "TYPE_NAME"));
    connection.createStatement().execute(
        "CREATE TABLE pairs (a int, b int, c int, PRIMARY KEY (c, a));"
        + "CREATE INDEX pairs_sum ON pairs ((a + b), b DESC)");
    assertEquals(List.of("c", "a"),
        readColumn(metadata.getPrimaryKeys(null, "public", "pairs"), "COLUMN_NAME"));
    assertEquals(List.of("1", "2"),
        readColumn(metadata.getPrimaryKeys(null, "public", "pairs"), "KEY_SEQ"));
    assertEquals(List.of("c", "a", "((a + b))", "b"),
        readColumn(metadata.getIndexInfo(null, "public", "pairs", false, false), "COLUMN_NAME"));
    assertEquals(List.of("id"), readColumn(
        metadata.getBestRowIdentifier(null, "public", "jdbc_items", 0, false), "COLUMN_NAME"));
    connection.createStatement().execute("DROP TABLE pairs");
    PreparedStatement select = connection.prepareStatement(
        "SELECT array_agg(id ORDER BY id) FROM jdbc_items WHERE id = ANY(?)");
    select.setArray(1, connection.createArrayOf("int8", new Long[] {1L, 2L, 3L}));
    ResultSet row = select.executeQuery();
    row.next();
    assertEquals(List.of(2L, 3L), List.of((Long[]) row.getArray(1).getArray()));
    assertEquals("_int8", row.getMetaData().getColumnTypeName(1));
  }

  public static void main(String[] arguments) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(arguments[0], arguments[1], arguments[2])) {
      Statement statement = connection.createStatement();
      statement.execute("CREATE TABLE jdbc_items (id bigint PRIMARY KEY, name text, "
          + "price numeric(8, 2), seen_at timestamptz, data bytea)");
      statement.execute("SELECT create_distributed_table('jdbc_items', 'id')");
      insertBatch(connection);
      readByKey(connection);
      runTransaction(connection);
      readMetadata(connection);
    }
    System.out.println("ok");
  }
}
