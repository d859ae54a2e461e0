#include "storage/execution/short_index_cells.h"

#include <absl/base/internal/endian.h>
#include <sqlite3.h>

#include <cstring>

#include "simulator/io/file_system.h"
#include "storage/shard_file.h"
#include "unit/storage/test_support.h"

namespace kintsugi::storage {
namespace {

class ShortIndexCellsTest : public testing::Test {
 protected:
  // Fills `t` with the keys from `first_key` to 3500, and deletes those from 2 to 1000.
  void DeleteAfterShortKeys(int first_key) {
    ASSERT_OK(shard_.database()
                  .ExecuteScript(fmt::format("INSERT INTO t SELECT i + {} FROM {};"
                                             "DELETE FROM t WHERE k BETWEEN 2 AND 1000",
                                             first_key - 1, GenerateSeries(3501 - first_key)))
                  .status);
  }

  simulator::Disk disk_;
  simulator::SimulatedFileSystem file_system_{&disk_, 1};
  std::shared_ptr<ShardDirectory> directory_ =
      Unwrap(ShardDirectory::Open(&file_system_, "/shards", {}));
  ShardFile shard_{directory_, 1};
};

TEST_F(ShortIndexCellsTest, DeletionsKeepOneColumnTreesIntact) {
  ASSERT_OK(shard_.Open());
  for (int first_key = -1500; first_key < 0; first_key += 50) {
    ASSERT_OK(shard_.database()
                  .ExecuteScript("CREATE TABLE t(k INTEGER, PRIMARY KEY (k)) WITHOUT ROWID;"
                                 "CREATE INDEX i ON t(k); CREATE INDEX j ON t(k DESC)")
                  .status);
    DeleteAfterShortKeys(first_key);
    EXPECT_EQ(Query(shard_.database(), "PRAGMA integrity_check"), "ok") << first_key;
    EXPECT_EQ(Query(shard_.database(), "SELECT k FROM t WHERE k BETWEEN -1 AND 1001 ORDER BY k"),
              "-1 0 1 1001");
    ASSERT_OK(shard_.Rollback());
  }
}

TEST_F(ShortIndexCellsTest, DeletionsKeepTemporaryTreesIntact) {
  ASSERT_OK(shard_.Open());
  EXPECT_EQ(
      Query(shard_.database(), fmt::format("SELECT count(*) FROM (SELECT i - 1001 FROM {} EXCEPT "
                                           "SELECT i + 1 FROM {})",
                                           GenerateSeries(201'001), GenerateSeries(199'999))),
      "1002");
}

// An interior page with one cell of 7 bytes, which is followed by a byte that nothing accounts for.
std::string MakeDamagedPage() {
  std::string page(kPageSize, '\0');
  page.replace(0, 14, "\x02\0\0\0\x01\x0f\xf0\0\0\0\0\x09\x0f\xf0", 14);
  page.replace(0xff0, 7, "\0\0\0\x08\x02\x02\x09", 7);
  return page;
}

TEST(RepairFragmentCountTest, CountsTheLostByteOnce) {
  std::string page = MakeDamagedPage();
  std::string expected_page = page;
  expected_page[7] = 1;
  for (int round = 0; round < 2; ++round) {
    RepairFragmentCount(page.data(), /*page_count=*/10);
    EXPECT_EQ(page, expected_page);
  }
}

TEST(RepairFragmentCountTest, LeavesAPossibleOverflowPageAlone) {
  std::string page = MakeDamagedPage();
  RepairFragmentCount(page.data(), /*page_count=*/0x02000000);
  EXPECT_EQ(page, MakeDamagedPage());
}

// No page of an in-memory database passes RepairFragmentCount(), as in a file of over 128 GiB.
class UnrepairedFileTest : public testing::Test {
 protected:
  void SetUp() override {
    // This configures SQLite for the process, which must precede its first connection.
    ASSERT_OK(Database::OpenLocal().status());
    ASSERT_EQ(sqlite3_open(":memory:", &connection_), SQLITE_OK);
    int reserved_bytes = kPageChecksumSize;
    sqlite3_file_control(connection_, "main", SQLITE_FCNTL_RESERVE_BYTES, &reserved_bytes);
  }
  void TearDown() override { sqlite3_close(connection_); }

  // Returns the last value, or the error message.
  std::string RunSql(const std::string& sql) {
    std::string value;
    const auto store_value = [](void* output, int /*count*/, char** values, char** /*names*/) {
      *static_cast<std::string*>(output) = values[0];
      return 0;
    };
    const int code = sqlite3_exec(connection_, sql.c_str(), store_value, &value, nullptr);
    return code == SQLITE_OK ? value : sqlite3_errmsg(connection_);
  }

  sqlite3* connection_ = nullptr;
};

TEST_F(UnrepairedFileTest, DamagedPageIsCorrectedBeforeItIsChanged) {
  ASSERT_EQ(RunSql("CREATE TABLE t(k INTEGER, PRIMARY KEY (k)) WITHOUT ROWID;"
                   "INSERT INTO t SELECT i FROM " +
                   GenerateSeries(5000)),
            "");
  sqlite3_int64 size_bytes = 0;
  unsigned char* image = sqlite3_serialize(connection_, "main", &size_bytes, 0);
  unsigned char* content_start = image + kPageSize + 5;  // Of the table's root.
  absl::big_endian::Store16(content_start, absl::big_endian::Load16(content_start) - 1);
  ASSERT_EQ(sqlite3_deserialize(connection_, "main", image, size_bytes, size_bytes,
                                SQLITE_DESERIALIZE_FREEONCLOSE | SQLITE_DESERIALIZE_RESIZEABLE),
            SQLITE_OK);
  ASSERT_NE(RunSql("PRAGMA integrity_check"), "ok");
  EXPECT_EQ(
      RunSql("INSERT INTO t SELECT 5000 + i * 7919 % 20000003 FROM " + GenerateSeries(200'000)),
      "");
  EXPECT_EQ(RunSql("PRAGMA integrity_check"), "ok");
}

}  // namespace
}  // namespace kintsugi::storage
