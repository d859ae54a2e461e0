#pragma once

#include <vector>

#include "sql/tree/statement_context.h"

// Derives where an operator can be evaluated from where its operands can.
namespace kintsugi::sql {

// Whether `value` is the same for all rows of a statement, so that it can choose shards.
bool IsStableValue(const Expression& value);

// Whether an inner join must evaluate its child `operand` anew for each row of the others.
bool IsEvaluatedPerRow(const Relation& operand);

// The location of a scan of `table`, without its key variables.
Location GetTableLocation(const catalog::Table& table);

// Children of an inner join that one statement per shard can join.
struct JoinComponent {
  Location location;
  std::vector<size_t> child_indexes;
};

class Locator {
 public:
  explicit Locator(StatementContext* context) : context_(context) {}

  // These require that the operands are located.
  Location Locate(const Relation& relation) const;
  // Where the rows that the operator's expressions read can be produced.
  Location LocateSource(const Relation& relation) const;
  // Where `source` can be combined with `subquery`, a node in an expression of `relation`.
  Location AddSubquery(Location source, const Relation& relation, const Expression& subquery) const;
  // Groups the children that are on shards.
  std::vector<JoinComponent> FindComponents(const Relation& join) const;

  bool HaveSameShard(const Location& left, const Location& right) const;
  // Whether `step` may run only on other shards than a locking query in `operand`.
  bool MayMissLockingQuery(const Location& step, const Location& operand) const;

 private:
  Location LocateTable(const Relation& scan) const;
  Location LocateInnerJoin(const Relation& join) const;
  Location LocateOuterJoin(const Relation& join) const;
  Location LocateSetOperation(const Relation& operation) const;
  Location JoinShards(const Location& left, const Location& right,
                      const ExpressionList& conditions) const;
  Location ApplyOperator(Location source, const Relation& relation) const;

  StatementContext* const context_;
};

}  // namespace kintsugi::sql
