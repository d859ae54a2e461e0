#include "coordinator/execution/index_changes.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "common/probe.h"
#include "coordinator/execution/plan_run.h"
#include "sql/ddl/unique_violation.h"
#include "sql/index_maintenance.h"
#include "types/row.h"

namespace kintsugi::coordinator {
namespace {

using sql::IndexMaintenance;

// The old and new images of one index's changed rows, in the row codec.
struct Images {
  std::vector<std::string_view> removed;
  std::vector<std::string_view> added;
  bool has_changed_image = false;  // An update has changed one.
};

Status MakeMalformedCaptureError() {
  return MakeError(sqlstate::kInternalError, "a shard has returned malformed changed rows");
}

// Appends the next image to `*images`, unless it is known to have no entry.
Status ReadImage(types::RowReader& reader, const IndexMaintenance& index,
                 std::vector<std::string_view>* images) {
  const std::string_view start = reader.remaining();
  bool has_entry = true;
  for (size_t i = 0; i < index.column_ids.size(); ++i) {
    types::ValueView value;
    if (!reader.ReadValue(&value)) return MakeMalformedCaptureError();
    has_entry &= !index.has_entry_values || !value.is_null() || i + 1 == index.column_ids.size();
  }
  if (has_entry) images->push_back(start.substr(0, start.size() - reader.remaining().size()));
  return {};
}

// Returns the records of other tables.
Result<std::string> SplitRecords(const sql::Plan& plan, const catalog::Catalog& catalog,
                                 std::string_view records, std::vector<Images>* images) {
  std::string other_records;
  std::vector<types::ValueView> header(3);
  for (types::RowReader reader(records); !reader.at_end();) {
    const std::string_view start = reader.remaining();
    if (!reader.ReadRow(header)) return MakeMalformedCaptureError();
    const auto table_id = static_cast<TableId>(header[0].integer());
    const int64_t event = header[1].integer();
    const auto index =
        std::ranges::find(plan.index_maintenance, table_id, &IndexMaintenance::entry_table_id);
    if (index == plan.index_maintenance.end()) {
      const size_t image_count = event == rpc::CapturedTable::UPDATE ? 2 : 1;
      if (!reader.SkipValues(image_count * catalog.FindTable(table_id)->columns_size())) {
        return MakeMalformedCaptureError();
      }
      other_records += start.substr(0, start.size() - reader.remaining().size());
      continue;
    }
    Images& own = (*images)[index - plan.index_maintenance.begin()];
    const size_t removed_count = own.removed.size();
    const size_t added_count = own.added.size();
    if (event != rpc::CapturedTable::INSERT) {
      RETURN_IF_ERROR(ReadImage(reader, **index, &own.removed));
    }
    if (event != rpc::CapturedTable::DELETE) {
      RETURN_IF_ERROR(ReadImage(reader, **index, &own.added));
    }
    own.has_changed_image |=
        event == rpc::CapturedTable::UPDATE && own.added.size() > added_count &&
        (own.removed.size() == removed_count || own.removed.back() != own.added.back());
  }
  return other_records;
}

// Leaves the statement's net effect. An update may keep the entry, and cascades may change one row
// several times.
void CancelEqualImages(Images* images) {
  if (images->removed.empty() || images->added.empty()) return;
  absl::flat_hash_map<std::string_view, int64_t> balances;
  for (const std::string_view image : images->added) ++balances[image];
  for (const std::string_view image : images->removed) --balances[image];
  std::erase_if(images->added, [&](std::string_view image) {
    int64_t& balance = balances[image];
    return balance <= 0 || balance-- == 0;
  });
  std::erase_if(images->removed, [&](std::string_view image) {
    int64_t& balance = balances[image];
    return balance >= 0 || balance++ == 0;
  });
}

Task<Status> RunOnImages(SessionState& session, const sql::Plan& plan, size_t column_count,
                         const std::vector<std::string_view>& images, bool precedes_commit) {
  std::string rows;
  for (const std::string_view image : images) rows += image;
  PlanRun run(session, plan, {});
  run.set_input_rows({rows, images.size(), column_count});
  if (precedes_commit) run.set_precedes_commit();
  co_return co_await run.RunAllSteps(nullptr);
}

// Whether two of the images have the same key.
Task<Result<bool>> HasDuplicates(SessionState& session, const IndexMaintenance& index,
                                 const std::vector<std::string_view>& images) {
  std::string rows;
  for (const std::string_view image : images) rows += image;
  PlanRun run(session, index.duplicate_search, {});
  run.set_input_rows({rows, images.size(), index.column_ids.size()});
  RowSpool duplicates(session.context);
  CO_RETURN_IF_ERROR(co_await run.RunAllSteps(&duplicates));
  co_return duplicates.row_count() > 0;
}

// `violation` is that of an arbiter's entry, which the shard of the row could not see.
Task<Status> ExplainConflict(SessionState& session, const IndexMaintenance& index,
                             const Images& images, Status violation) {
  const auto add_detail = [&](const Status& status) {
    Error error = status.error();
    error.detail = sql::TranslateUniqueViolation(violation, *session.GetCatalog()).error().detail;
    return error;
  };
  if (!index.are_conflicts_resolved) {
    co_return add_detail(sql::MakeUnsupportedError(
        "ON CONFLICT with a conflicting row that has another distribution value, if the clause "
        "reads the proposed one or the index is not valid yet,"));
  }
  CO_ASSIGN_OR_RETURN(const bool has_duplicates,
                      co_await HasDuplicates(session, index, images.added));
  if (!has_duplicates) {
    KINTSUGI_PROBE("global_index.conflict_raced");
    co_return add_detail(MakeError(sqlstate::kSerializationFailure,
                                   "could not serialize access due to a concurrent insert"));
  }
  if (index.updates_conflicts) {
    co_return MakeError(sqlstate::kCardinalityViolation,
                        "ON CONFLICT DO UPDATE command cannot affect row a second time");
  }
  co_return add_detail(sql::MakeUnsupportedError(
      "ON CONFLICT without a conflict target, if two proposed rows have the same global key,"));
}

}  // namespace

Task<Status> MaintainGlobalIndexes(SessionState& session, const sql::Plan& plan,
                                   bool precedes_commit, std::string* captured_rows) {
  const catalog::CatalogPtr catalog = session.GetCatalog();
  std::vector<Images> images(plan.index_maintenance.size());
  CO_ASSIGN_OR_RETURN(std::string other_records,
                      SplitRecords(plan, *catalog, *captured_rows, &images));
  for (size_t i = 0; i < images.size(); ++i) {
    const IndexMaintenance& index = *plan.index_maintenance[i];
    const size_t column_count = index.column_ids.size();
    const bool is_last = precedes_commit && i + 1 == images.size();
    Images& own = images[i];
    CancelEqualImages(&own);
    if (!own.removed.empty() && KINTSUGI_SAFETY_RULE("global_index_entries_removed")) {
      CO_RETURN_IF_ERROR(co_await RunOnImages(session, index.removal, column_count, own.removed,
                                              is_last && own.added.empty()));
    }
    if (own.added.empty()) continue;
    const Status status =
        co_await RunOnImages(session, index.insertion, column_count, own.added, is_last);
    if (index.is_arbiter && !own.has_changed_image && status.HasCode(sqlstate::kUniqueViolation)) {
      co_return co_await ExplainConflict(session, index, own, status);
    }
    CO_RETURN_IF_ERROR(status);
  }
  *captured_rows = std::move(other_records);
  co_return Status();
}

}  // namespace kintsugi::coordinator
