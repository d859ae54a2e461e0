#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "common/status.h"
#include "storage/execution/logged_write.h"
#include "storage/execution/row_change.h"
#include "storage/execution/table_layouts.h"

namespace kintsugi::storage {

// Turns the row changes of one write into resolved statements. It keeps their order and never
// merges them, so that each passes the unique indexes as it did here.
class ChangeResolver final : public RowChangeConsumer {
 public:
  explicit ChangeResolver(SqliteConnection& connection) : connection_(connection) {}

  Status AddChange(const RowChange& change) override;
  // Uses only the columns of `table`, to which the values of `change` correspond. All changes of
  // one table need the same layout.
  Status AddChange(const TableLayout& table, const RowChange& change);
  Result<LoggedWrite> Finish();
  bool has_changes() const { return !tables_.empty(); }
  uint64_t GetTailBytes() const { return write_.tail ? write_.tail->bytes.size_bytes() : 0; }

 private:
  enum Shape : uint8_t {
    kInsert,
    kUpdate,
    kDelete,
    kUpdateByContent,
    kDeleteByContent,
    kShapeCount
  };

  struct TableStatements {
    // The columns that updates assign. The set only grows, which bounds the number of SQL texts.
    std::vector<bool> is_assigned;
    // For each shape: its 1-based index among the SQL texts of part_, or zero.
    std::array<int, kShapeCount> sql_numbers{};
    std::string hash_query;
  };

  static Shape GetShape(const TableLayout& table, const RowChange& change);
  static void ExtendAssignedColumns(const RowChange& change, TableStatements& statements);
  static std::string RenderStatement(const TableLayout& table, const TableStatements& statements,
                                     Shape shape);
  Result<int64_t> ReadRowHash(const TableLayout& table, int64_t row_id);
  Status MovePartToTail();

  SqliteConnection& connection_;
  std::map<std::string, TableStatements, std::less<>> tables_;
  LoggedWrite write_;
  rpc::LoggedStatement part_;  // The changes after those of write_.
  uint64_t part_cost_bytes_ = 0;
};

}  // namespace kintsugi::storage
