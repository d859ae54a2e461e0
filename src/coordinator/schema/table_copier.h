#pragma once

#include "coordinator/schema/key_remover.h"
#include "coordinator/schema/private_metadata.h"
#include "coordinator/schema/reference_writer.h"
#include "coordinator/schema/table_stager.h"

namespace kintsugi::coordinator {

// Copies the tables whose stored rows do not fit their private definitions: see
// sql/ddl/table_copy.h.
class TableCopier {
 public:
  TableCopier(TransactionContext& context, PrivateMetadata& metadata, ReferenceWriter& references,
              TableStager& stager, KeyRemover& remover)
      : context_(context),
        metadata_(metadata),
        references_(references),
        stager_(stager),
        remover_(remover) {}

  bool NeedsCopy(TableId table_id, const catalog::Catalog& stored_catalog) const;
  // Returns a table whose values the commit's migration cannot convert, or zero.
  TableId FindUnmigratableTable() const;
  // Replaces each truncated table that a DELETE cannot empty with a new one.
  Task<Status> RecreateTruncatedTables();
  Task<Status> CopyTable(TableId table_id);
  // Follows an ALTER TABLE of `old_catalog` that rewrites the table or needs a copy of it. Makes
  // that copy, and validates the table's rules. Of the older foreign keys, whose violations may be
  // deferred, it validates only `recreated_ids`.
  Task<Status> CopyAndValidateTable(std::string table_name, catalog::CatalogPtr old_catalog,
                                    std::set<catalog::ObjectId> recreated_ids);

 private:
  // Fails with 55006 if a deferred check would be lost when the table's foreign keys get new ids.
  Status CheckDeferredChecksSurvive(TableId table_id) const;
  // `edited` and `stored_catalog` precede the table's renumbering, whose ids must be pinned.
  void RecordReplacedIds(const EditedCatalog& edited, const catalog::Catalog& stored_catalog,
                         TableId table_id);
  // The foreign keys, under their current ids, for which any write has deferred a check.
  std::set<catalog::ObjectId> ListDeferredConstraints() const;
  Task<Status> CopyShardRows(ColocationId source_group_id, catalog::Table target,
                             std::string query);

  TransactionContext& context_;
  PrivateMetadata& metadata_;
  ReferenceWriter& references_;
  TableStager& stager_;
  KeyRemover& remover_;
};

// See SchemaTransaction::RenumberCheck.
rpc::DeferredCheck RenumberDeferredCheck(const ObjectIdMap& replaced_ids, rpc::DeferredCheck check);

}  // namespace kintsugi::coordinator
