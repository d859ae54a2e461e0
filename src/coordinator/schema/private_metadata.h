#pragma once

#include "coordinator/schema/private_state.h"
#include "coordinator/schema/schema_commit.h"
#include "coordinator/schema/transaction_context.h"

namespace kintsugi::coordinator {

using ConstraintFilter = std::function<bool(catalog::ObjectId)>;
using RemovalFilter = std::function<bool(const KeyRemoval&)>;

// The catalog and the reference rows as one transaction sees them. It does no I/O.
class PrivateMetadata {
 public:
  PrivateMetadata(TransactionContext& context, SchemaTransaction::Savepoint& state)
      : context_(context), state_(state) {}

  // Returns an empty state if the transaction is not active.
  const PrivateState& GetState() const;
  void SetState(PrivateState state) {
    state_ = std::make_shared<const PrivateState>(std::move(state));
  }
  const catalog::CatalogPtr& GetPublishedCatalog() const;
  catalog::CatalogPtr GetCatalog() const;
  bool IsEmpty(TableId table_id) const;

  // Returns the published catalog with no edits.
  EditedCatalog StartEditing() const;
  std::shared_ptr<const EditedCatalog> Seal(EditedCatalog edited);
  void AdjustDraft(std::function<void(sql::ddl::Draft*)> adjustment);
  // Moves the private state onto the published one, as READ COMMITTED requires. Fails if the
  // transaction has lost its locks.
  Status Rebase();
  void RollBackTo(SchemaTransaction::Savepoint savepoint);
  // The result refers to the current state.
  SchemaCommitRequest MakeCommitRequest();

  std::span<const ReferenceEffect> GetEffects() const;
  ReferenceSnapshotPtr GetReferences();
  Status AddEffect(ReferenceEffect effect, PrivateState state);
  bool ReadsPrivateReferences(const sql::Step& step) const;
  // Considers the effects from `first_index` on, and only foreign keys that still exist.
  bool HasRemoval(size_t first_index, const RemovalFilter& filter) const;
  bool MayBeReferenced(const KeyRemoval& removal) const;
  // See SchemaTransaction.
  bool IsChildTruncated(catalog::ObjectId constraint_id) const;
  // The foreign keys for which reference writes have deferred a check.
  std::set<catalog::ObjectId> ListDeferredReferenceConstraints() const;
  // See SchemaTransaction.
  ReferenceSnapshotPtr AddPrivateReferences(ReferenceSnapshotPtr base) const;
  bool is_active() const { return state_ != nullptr; }

 private:
  void RebaseReferences();
  // Whether reference writes name an object that is a key of `new_ids`.
  bool UsesShiftedIds(const ObjectIdMap& new_ids) const;

  TransactionContext& context_;
  SchemaTransaction::Savepoint& state_;
  // Those beyond PrivateState::effect_count were rolled back.
  std::vector<ReferenceEffect> effects_;
};

}  // namespace kintsugi::coordinator
