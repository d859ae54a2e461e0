#include "storage/page_recovery.h"

#include <algorithm>
#include <array>
#include <string>
#include <vector>

#include "common/work_meter.h"
#include "storage/execution/database.h"
#include "storage/execution/dropped_trees.h"
#include "storage/execution/posting_writer.h"
#include "storage/execution/sqlite_connection.h"
#include "storage/pages/compaction.h"
#include "storage/pages/database_header.h"
#include "storage/pages/page_arena.h"
#include "storage/pages/tree_scan.h"
#include "types/row.h"

namespace kintsugi::storage {
namespace {

using Page = std::array<char, kPageSize>;

constexpr uint64_t kPagesPerStep = 256;
constexpr uint64_t kWorkPerStep = 150 * kPagesPerStep;

struct Tree {
  PageNumber root_page_number;
  // The index whose REINDEX fills this tree from a table, or "".
  std::string index_name;
};

// See "B-tree Pages" in https://sqlite.org/fileformat.html.
Page MakeEmptyIndexRoot() {
  constexpr char kIndexLeaf = 10;
  constexpr size_t kContentStartOffset = 5;
  Page page{kIndexLeaf};
  absl::big_endian::Store16(&page[kContentStartOffset], kPageSize - kPageChecksumSize);
  return page;
}

// Omits sqlite_schema itself.
Result<std::vector<Tree>> ListTrees(const std::shared_ptr<PagePool>& pool,
                                    const std::shared_ptr<PageSource>& source) {
  ASSIGN_OR_RETURN(auto connection, SqliteConnection::Open(pool, source, nullptr));
  Database database(std::move(connection));
  rpc::Statement query;
  query.set_sql(fmt::format(
      "SELECT rootpage, iif(type = 'index', name, ifnull((SELECT name FROM sqlite_schema WHERE "
      "tree.name GLOB '{0}*' AND type = 'index' AND '{0}' || name = tree.name), '')) "
      "FROM sqlite_schema AS tree WHERE rootpage > 0",
      kPostingTablePrefix));
  const ExecuteResult result = database.Execute(query);
  RETURN_IF_ERROR(result.status);
  std::vector<Tree> trees;
  types::RowReader reader(result.rows);
  for (std::array<types::ValueView, 2> row; reader.ReadRow(row);) {
    trees.push_back({static_cast<PageNumber>(row[0].integer()), std::string(row[1].bytes())});
  }
  return trees;
}

// The result is indexed by page number.
Result<std::vector<bool>> FindTreePages(PageSource& source,
                                        std::vector<PageNumber> root_page_numbers) {
  TreeScan scan(std::move(root_page_numbers));
  while (!scan.is_complete()) {
    ChargeWork(kWorkPerStep);
    RETURN_IF_ERROR(scan.ReadNextPages(source, kPagesPerStep));
  }
  return scan.is_found();
}

// The old freelist is not read, since its trunks may be unreadable too.
Status RebuildFreelist(PageWriter& writer, const std::vector<bool>& is_used) {
  Page header;
  RETURN_IF_ERROR(writer.ReadPage(1, header.data(), ReadMode::kCached));
  SetHeaderField(header.data(), HeaderField::kFirstFreelistTrunk, 0);
  SetHeaderField(header.data(), HeaderField::kFreePageCount, 0);
  RETURN_IF_ERROR(writer.WritePage(1, header.data()));
  std::vector<bool> is_free = is_used;
  is_free.flip();
  if (kLockBytePageNumber < is_free.size()) is_free[kLockBytePageNumber] = false;
  return AddFreePages(writer, is_free).status();
}

Status RunTransaction(const std::shared_ptr<PagePool>& pool,
                      const std::shared_ptr<PageWriter>& writer, const std::string& script) {
  ASSIGN_OR_RETURN(auto connection, SqliteConnection::Open(pool, writer, writer.get()));
  RETURN_IF_ERROR(connection->RunControlStatement("BEGIN"));
  Database database(std::move(connection));
  RETURN_IF_ERROR(
      database.ExecuteScript(script, {.is_replay = true, .may_skip_triggers = true}).status);
  const SqliteConnection::Use use(database.connection());
  return database.connection().RunControlStatement("COMMIT");
}

// A lost page cannot list its children, so a damaged index's pages are those of no other tree.
Status RebuildIndexesAndFreelist(const std::shared_ptr<PagePool>& pool,
                                 const std::shared_ptr<PageWriter>& writer,
                                 const std::vector<PageNumber>& lost_page_numbers) {
  ASSIGN_OR_RETURN(const std::vector<Tree> trees, ListTrees(pool, writer));
  std::string script = fmt::format("DROP TABLE IF EXISTS {}", kDroppedTreeTable);
  std::vector<PageNumber> root_page_numbers = {1};
  for (const Tree& tree : trees) {
    root_page_numbers.push_back(tree.root_page_number);
    if (tree.index_name.empty() || FindTreePages(*writer, {tree.root_page_number}).ok()) continue;
    // A posting table has no rowid, so its pages are those of an index.
    RETURN_IF_ERROR(writer->WritePage(tree.root_page_number, MakeEmptyIndexRoot().data()));
    script += fmt::format("; REINDEX main.\"{}\"", tree.index_name);
  }
  ASSIGN_OR_RETURN(const std::vector<bool> is_used,
                   FindTreePages(*writer, std::move(root_page_numbers)));
  for (const PageNumber page_number : lost_page_numbers) {
    if (!is_used[page_number]) RETURN_IF_ERROR(writer->WritePage(page_number, Page().data()));
  }
  RETURN_IF_ERROR(RebuildFreelist(*writer, is_used));
  return RunTransaction(pool, writer, script);
}

}  // namespace

bool IsPageReadable(PageSnapshot& snapshot, PageNumber page_number) {
  Page page;
  return page_number == 0 || page_number > snapshot.GetPageCount() ||
         (snapshot.ReadPages(page_number, page, ReadMode::kCached).ok() &&
          snapshot.ReadPages(page_number, page, ReadMode::kUncached).ok());
}

std::set<PageNumber> ListUnreadablePages(PageSnapshot& snapshot) {
  const uint64_t page_count = snapshot.GetPageCount();
  Page page;
  std::set<PageNumber> page_numbers;
  std::string pages;
  for (uint64_t first_number = 1; first_number <= page_count; first_number += kPagesPerStep) {
    ChargeWork(kWorkPerStep);
    const uint64_t end_number = std::min(first_number + kPagesPerStep, page_count + 1);
    pages.resize((end_number - first_number) * kPageSize);
    if (snapshot.ReadPages(first_number, pages, ReadMode::kUncached).ok()) continue;
    for (uint64_t number = first_number; number < end_number; ++number) {
      if (!snapshot.ReadPages(number, page, ReadMode::kUncached).ok()) page_numbers.insert(number);
    }
  }
  return page_numbers;
}

Status CheckTablePages(const std::shared_ptr<PagePool>& pool,
                       const std::shared_ptr<PageSnapshot>& snapshot) {
  ASSIGN_OR_RETURN(const std::vector<Tree> trees, ListTrees(pool, snapshot));
  std::vector<PageNumber> root_page_numbers = {1};
  for (const Tree& tree : trees) {
    if (tree.index_name.empty()) root_page_numbers.push_back(tree.root_page_number);
  }
  return FindTreePages(*snapshot, std::move(root_page_numbers)).status();
}

Status ReplaceUnreadablePages(const std::shared_ptr<PagePool>& pool,
                              const std::shared_ptr<PageStore>& store,
                              const std::set<PageNumber>& page_numbers) {
  const auto writer = std::make_shared<PageWriter>(store);
  std::vector<PageNumber> lost_page_numbers;
  for (const PageNumber page_number : page_numbers) {
    Page page;
    if (writer->ReadPage(page_number, page.data(), ReadMode::kCached).ok() ||
        store->CreateSnapshot()->ReadPages(page_number, page, ReadMode::kUncached).ok()) {
      RETURN_IF_ERROR(writer->WritePage(page_number, page.data()));
    } else {
      lost_page_numbers.push_back(page_number);
    }
  }
  if (!lost_page_numbers.empty()) {
    RETURN_IF_ERROR(RebuildIndexesAndFreelist(pool, writer, lost_page_numbers));
  }
  return writer->Commit(/*needs_checkpoint=*/true);
}

}  // namespace kintsugi::storage
