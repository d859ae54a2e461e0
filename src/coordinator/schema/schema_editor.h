#pragma once

#include "coordinator/schema/constant_evaluator.h"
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
  // If it fails for a pending constant, it has applied nothing.
  Task<Result<DdlResult>> TryEdit(SchemaEdit edit, DdlContext context,
                                  std::shared_ptr<ConstantEvaluator> constants);
  sql::ddl::EditContext MakeEditContext(const DdlContext& context,
                                        const std::shared_ptr<ConstantEvaluator>& constants) const;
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
