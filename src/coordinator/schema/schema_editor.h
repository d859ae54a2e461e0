#pragma once

#include "coordinator/schema/key_remover.h"
#include "coordinator/schema/private_metadata.h"
#include "coordinator/schema/table_copier.h"
#include "coordinator/schema/table_stager.h"

namespace kintsugi::coordinator {

// Applies DDL statements and distribution calls to a transaction's private catalog.
class SchemaEditor {
 public:
  SchemaEditor(TransactionContext& context, PrivateMetadata& metadata, TableStager& stager,
               KeyRemover& remover, TableCopier& copier)
      : context_(context),
        metadata_(metadata),
        stager_(stager),
        remover_(remover),
        copier_(copier) {}

  Task<Result<DdlResult>> ApplyEdit(SchemaEdit edit, DdlContext context);

 private:
  sql::ddl::EditContext MakeEditContext(const DdlContext& context) const;
  // `draft` is one edit ahead of GetCatalog(), and has only that edit's restarts and configured
  // sequences. Fills in the sequence ids of `result`.
  Status StartCounters(const sql::ddl::Draft& draft, PrivateSequences* counters,
                       DdlResult* result) const;

  TransactionContext& context_;
  PrivateMetadata& metadata_;
  TableStager& stager_;
  KeyRemover& remover_;
  TableCopier& copier_;
};

}  // namespace kintsugi::coordinator
