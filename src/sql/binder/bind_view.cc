#include <utility>

#include "common/work_meter.h"
#include "sql/binder/binder.h"
#include "sql/view_query.h"

// Views and sequences in FROM. Both become subqueries, which the planner treats like any other.
namespace kintsugi::sql {
namespace {

constexpr size_t kMaxViewDepth = 16;
constexpr size_t kMaxViewExpansionCount = 1000;
constexpr uint64_t kParseWorkPerByte = 32;

}  // namespace

ViewRecorder* Binder::GetViewRecorder() const {
  return system_text_depth_ == 0 ? options_.view_recorder : nullptr;
}

void Binder::RequireSelectPrivilege(catalog::ObjectId relation_id) {
  const bool uses_owner =
      !open_views_.empty() && !open_views_.back()->query().is_security_invoker();
  const SelectCheck check{relation_id,
                          uses_owner ? open_views_.back()->access().owner_role_id() : 0};
  if (std::ranges::count(select_checks_, check) == 0) select_checks_.push_back(check);
}

Result<ScopeItem> Binder::BindView(const catalog::Table& view) {
  if (std::ranges::count(open_views_, &view) > 0) {
    return MakeError(sqlstate::kInvalidObjectDefinition,
                     "infinite recursion detected in rules for relation \"{}\"", view.name());
  }
  if (open_views_.size() >= kMaxViewDepth || ++view_expansion_count_ > kMaxViewExpansionCount) {
    return MakeError(sqlstate::kStatementTooComplex,
                     "a statement can use views at most {} times and {} levels deep",
                     kMaxViewExpansionCount, kMaxViewDepth);
  }
  const std::string text = FormatViewQuery(*options_.catalog, view);
  RETURN_IF_ERROR(AdmitWork(text.size() * kParseWorkPerByte));
  // The names are keyed by the addresses of syntax nodes, and the view's nodes are freed.
  SubqueryNames outer_names = std::exchange(subquery_names_, {});
  open_views_.push_back(&view);
  Result<BoundQuery> query = BindSystemQuery(text, {});
  open_views_.pop_back();
  subquery_names_ = std::move(outer_names);
  RETURN_IF_ERROR(query.status());
  if (std::ssize(query->outputs) != view.columns_size()) {
    return MakeError(sqlstate::kInternalError, "the query of view \"{}\" has {} columns, not {}",
                     view.name(), query->outputs.size(), view.columns_size());
  }
  ScopeItem item{
      .columns = std::move(query->outputs), .relation = query->relation, .definition = &view};
  VariableSet variables;
  std::vector<Definition> copies;
  for (int i = 0; i < view.columns_size(); ++i) {
    // A variable can be the origin of only one column.
    if (ExpressionPtr& value = item.columns[i].value; !variables.insert(value->id).second) {
      value = context_->MakeReference(context_->AddDefinition(value, &copies));
    }
    item.columns[i].name = item.field_names.emplace_back(view.columns(i).name());
    context_->SetViewColumn(item.columns[i].value->id, view.id(), view.columns(i).id());
  }
  item.relation = MakeCompute(item.relation, std::move(copies));
  return item;
}

Result<ScopeItem> Binder::BindSequence(const catalog::Sequence& sequence) {
  if (options_.view_recorder != nullptr) return MakeUnsupportedError("a sequence in a view");
  RequireSelectPrivilege(sequence.id());
  ASSIGN_OR_RETURN(BoundQuery query,
                   BindSystemQuery(fmt::format("SELECT last_value, 0::bigint AS log_cnt, is_called "
                                               "FROM kintsugi.sequences WHERE sequence_id = {}",
                                               sequence.id()),
                                   {}));
  log_count_columns_.push_back(query.outputs[1].value);
  return ScopeItem{.columns = std::move(query.outputs), .relation = query.relation};
}

}  // namespace kintsugi::sql
