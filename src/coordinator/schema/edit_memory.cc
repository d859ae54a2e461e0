#include "coordinator/schema/edit_memory.h"

#include "metadata/session_keeper.h"

namespace kintsugi::coordinator {
namespace {

// A replay may give the draft and the result their own copies of the catalog.
int64_t MeasureBytes(const EditedCatalog& edited) {
  return static_cast<int64_t>(2 * edited.draft.catalog.Measure().memory_bytes +
                              edited.edits.capacity() * sizeof(SchemaEdit));
}

void RemoveExpiredEntries(auto& entries) {
  std::erase_if(entries, [](const auto& entry) { return entry.object.expired(); });
}

}  // namespace

Status CheckCatalogSize(const catalog::Definitions& data) {
  const size_t size_bytes = data.Measure().serialized_bytes;
  if (size_bytes <= metadata::kMaxCommandBytes) return {};
  return MakeError(sqlstate::kProgramLimitExceeded,
                   "the definitions of all objects are limited to {} bytes, and would have {}",
                   metadata::kMaxCommandBytes, size_bytes);
}

void EditMemory::AddStatement(const sql::ParsedStatement& statement) {
  const size_t size_bytes = statement.node->SpaceUsedLong() + statement.text.size();
  statements_.push_back({statement.node, static_cast<int64_t>(size_bytes)});
}

void EditMemory::AddCatalog(const std::shared_ptr<const EditedCatalog>& edited) {
  RemoveExpiredEntries(catalogs_);
  catalogs_.push_back({edited});
}

Status EditMemory::ReplaceReferences(const PrivateState& current,
                                     const storage::ReferenceSnapshot& next) {
  if (current.references == nullptr) return {};
  // After ROLLBACK TO, the current version already has an entry.
  std::erase_if(references_,
                [&](const auto& entry) { return entry.object.lock() == current.references; });
  RETURN_IF_ERROR(CheckLimits(current.edited_catalog.get()));
  references_.push_back({current.references, current.references->MeasureUnsharedBytes(next)});
  return {};
}

Status EditMemory::ReserveCopies(const catalog::Definitions& catalog) {
  constexpr size_t kCopyCount = 10;
  const size_t size_bytes = kCopyCount * catalog.Measure().memory_bytes;
  const Status status = copies_charge_.Resize(size_bytes);
  if (status.ok()) return {};
  Error error = status.error();
  error.detail = fmt::format(
      "Each transaction that changes the schema needs {} bytes for copies of the catalog.",
      size_bytes);
  return error;
}

Status EditMemory::CheckLimits(const EditedCatalog* current) {
  RemoveExpiredEntries(statements_);
  RemoveExpiredEntries(references_);
  int64_t size_bytes = 0;
  for (const auto& entry : references_) size_bytes += entry.size_bytes;
  for (const auto& entry : statements_) size_bytes += entry.size_bytes;
  for (auto& entry : catalogs_) {
    const std::shared_ptr<const EditedCatalog> edited = entry.object.lock();
    if (edited == nullptr || edited.get() == current) continue;
    if (entry.size_bytes == 0) entry.size_bytes = MeasureBytes(*edited);
    size_bytes += entry.size_bytes;
  }
  if (account_.SetUsage(size_bytes)) return {};
  Error error = account_.failure().error();
  error.detail = fmt::format(
      "The transaction's schema statements and the catalogs and reference rows of its savepoints "
      "count as one statement, and need {} bytes.",
      size_bytes);
  error.hint = "Release savepoints, or use several transactions.";
  return error;
}

}  // namespace kintsugi::coordinator
