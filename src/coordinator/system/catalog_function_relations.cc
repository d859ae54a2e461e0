// The relations of pg_catalog that list the built-in functions, operators and casts. Their OIDs are
// Kintsugi's own, and below those of user objects.

#include "coordinator/system/operator_classes.h"
#include "coordinator/system/relation.h"
#include "coordinator/system/system_catalog.h"
#include "types/array.h"
#include "types/functions.h"
#include "types/postgres_names.h"

namespace kintsugi::coordinator {
namespace {

constexpr types::Oid kFirstOid = 14000;

std::string_view GetKindCode(types::FunctionKind kind) {
  if (kind == types::FunctionKind::kAggregate) return "a";
  return kind == types::FunctionKind::kWindow ? "w" : "f";
}

void ReadFunctions(const SystemContext&, RowBuilder& rows) {
  types::Oid oid = kFirstOid;
  const auto add = [&](std::string_view name, std::string_view kind, types::Oid result_type,
                       std::span<const types::Oid> parameter_types) {
    std::vector<types::ValueView> elements;
    for (const types::Oid type : parameter_types) {
      elements.push_back(types::ValueView::Integer(type));
    }
    rows.Add({oid++, name, kind, elements.size(), result_type,
              types::MakeArray(types::oid::kOid, elements, /*lower_bound=*/0)});
  };
  for (const types::Function* function : types::ListSupportedFunctions()) {
    // The others stand for syntax, such as a subscript.
    if (function->is_operator || !types::IsPostgresFunction(function->name)) continue;
    add(function->name, GetKindCode(function->kind), function->result_type,
        function->parameter_types);
  }
  for (const auto& [name, function] : ListCatalogSchemaFunctions()) {
    std::vector<types::Oid> parameter_types;
    for (const sql::SystemArgument& argument : function->arguments) {
      parameter_types.push_back(argument.type.oid);
    }
    const auto& columns = function->result_columns;
    add(name, "f", columns.size() == 1 ? columns[0].type.oid : types::oid::kRecord,
        parameter_types);
  }
}

void ReadOperators(const SystemContext&, RowBuilder& rows) {
  types::Oid oid = kFirstOid;
  for (const types::Function* function : types::ListSupportedFunctions()) {
    if (!function->is_operator) continue;
    const std::vector<types::Oid>& operands = function->parameter_types;
    const bool is_binary = operands.size() == 2;
    rows.Add({oid++, function->name, is_binary ? "b" : "l", is_binary ? operands[0] : 0,
              operands.back()});
  }
}

void ReadCasts(const SystemContext&, RowBuilder& rows) {
  constexpr const char* kContextCodes[] = {"i", "a", "e"};  // Indexed by CoercionContext.
  types::Oid oid = kFirstOid;
  for (const types::TypeInfo& source : types::GetAllTypes()) {
    for (const types::TypeInfo& target : types::GetAllTypes()) {
      const std::optional<types::Cast> cast = types::FindDeclaredCast(source.oid, target.oid);
      if (!cast || source.oid == target.oid) continue;
      rows.Add({oid++, source.oid, target.oid, kContextCodes[static_cast<int>(cast->context)],
                cast->is_identity && source.length == target.length ? "b" : "f"});
    }
  }
}

constexpr RelationDefinition kRelations[] = {
    {1255, "pg_proc",
     "oid oid, proname name, pronamespace oid=11, proowner oid=10, prolang oid=12, prokind char, "
     "pronargs int2, prorettype oid, proargtypes oidvector, proacl _aclitem=null",
     ReadFunctions},
    {2617, "pg_operator",
     "oid oid, oprname name, oprnamespace oid=11, oprowner oid=10, oprkind char, oprleft oid, "
     "oprright oid, oprcode regproc=0",
     ReadOperators},
    {2605, "pg_cast",
     "oid oid, castsource oid, casttarget oid, castfunc oid=0, castcontext char, castmethod char",
     ReadCasts},
    {2616, "pg_opclass",
     "oid oid, opcmethod oid=403, opcname name, opcnamespace oid=11, opcowner oid=10, "
     "opcintype oid, opcdefault bool=t",
     ReadOperatorClasses},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogFunctionRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
