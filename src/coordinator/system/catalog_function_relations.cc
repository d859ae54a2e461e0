// The relations of pg_catalog that list functions, triggers, operators and casts. Built-in OIDs are
// Kintsugi's own, and below those of user objects.

#include "catalog/functions.h"
#include "coordinator/system/access_lists.h"
#include "coordinator/system/operator_classes.h"
#include "coordinator/system/relation.h"
#include "coordinator/system/system_catalog.h"
#include "types/array.h"
#include "types/functions.h"
#include "types/io.h"
#include "types/postgres_names.h"

namespace kintsugi::coordinator {
namespace {

constexpr types::Oid kFirstOid = 14000;

std::string_view GetKindCode(types::FunctionKind kind) {
  if (kind == types::FunctionKind::kAggregate) return "a";
  return kind == types::FunctionKind::kWindow ? "w" : "f";
}

constexpr types::Oid kInternalLanguageOid = 12;
constexpr types::Oid kSqlLanguageOid = 14;
constexpr types::Oid kPlpgsqlLanguageOid = 13003;

types::Value MakeOidVector(std::span<const types::Oid> oids) {
  std::vector<types::ValueView> elements;
  for (const types::Oid oid : oids) elements.push_back(types::ValueView::Integer(oid));
  return types::MakeArray(types::oid::kOid, elements, /*lower_bound=*/0);
}

types::Value ParseEstimate(std::string_view text, std::string_view default_text) {
  const auto value = types::ParseText(types::oid::kFloat4, text.empty() ? default_text : text, {});
  return value.ok() ? *value : types::Value();
}

void AddUserFunction(const SystemContext& context, const catalog::Function& function,
                     RowBuilder& rows) {
  std::vector<types::Value> settings;
  for (const catalog::FunctionSetting& setting : function.settings()) {
    settings.push_back(types::Value::Text(setting.name() + "=" + setting.value()));
  }
  rows.Add({function.id(),
            function.name(),
            catalog::GetSchemaOid(function.schema_id()),
            function.access().owner_role_id(),
            function.is_sql() ? kSqlLanguageOid : kPlpgsqlLanguageOid,
            "f",
            catalog::ListInputTypes(function).size(),
            function.result_type_oid(),
            MakeOidVector(catalog::ListInputTypes(function)),
            FormatAccessList(context.catalog, function.access(), "f"),
            function.returns_set(),
            function.body(),
            std::string_view("vsi").substr(function.volatility(), 1),
            function.is_strict(),
            function.is_security_definer(),
            KeepIf(!settings.empty(), types::MakeArray(types::oid::kText, settings)),
            ParseEstimate(function.cost(), "100"),
            ParseEstimate(function.row_estimate(), function.returns_set() ? "1000" : "0"),
            function.is_leakproof(),
            function.parallel_mode().empty() ? "u" : function.parallel_mode().substr(0, 1)});
}

void ReadLanguages(const SystemContext&, RowBuilder& rows) {
  rows.Add({kInternalLanguageOid, "internal", false, false});
  rows.Add({kSqlLanguageOid, "sql", false, true});
  rows.Add({kPlpgsqlLanguageOid, "plpgsql", true, true});
}

void ReadTriggers(const SystemContext& context, RowBuilder& rows) {
  for (const catalog::Table& table : context.catalog.data().tables()) {
    for (const catalog::Trigger& trigger : table.triggers()) {
      rows.Add({trigger.id(), table.id(), trigger.name(), trigger.function_id(), trigger.flags(),
                trigger.is_disabled() ? "D" : "O"});
    }
  }
}

void ReadFunctions(const SystemContext& context, RowBuilder& rows) {
  for (const auto& function : context.catalog.data().functions())
    AddUserFunction(context, function, rows);
  types::Oid oid = kFirstOid;
  const auto add = [&](std::string_view name, std::string_view kind, types::Oid result_type,
                       std::span<const types::Oid> parameter_types) {
    rows.Add({oid++,
              name,
              kCatalogSchema.oid,
              catalog::kBootstrapRoleId,
              kInternalLanguageOid,
              kind,
              parameter_types.size(),
              result_type,
              MakeOidVector(parameter_types),
              nullptr,
              nullptr,
              nullptr,
              nullptr,
              nullptr,
              false,
              nullptr,
              nullptr,
              nullptr,
              nullptr,
              nullptr});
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
     "oid oid, proname name, pronamespace oid, proowner oid, prolang oid, prokind char, "
     "pronargs int2, prorettype oid, proargtypes oidvector, proacl _aclitem, proretset bool, "
     "prosrc text, provolatile char, proisstrict bool, prosecdef bool, proconfig _text, "
     "procost float4, prorows float4, proleakproof bool, proparallel char, probin text=null, "
     "protrftypes _oid=null, prosupport regproc=0",
     ReadFunctions},
    {2612, "pg_language",
     "oid oid, lanname name, lanowner oid=10, lanispl bool, lanpltrusted bool, "
     "lanplcallfoid oid=0, laninline oid=0, lanvalidator oid=0, lanacl _aclitem=null",
     ReadLanguages},
    {kTriggerOid, "pg_trigger",
     "oid oid, tgrelid oid, tgparentid oid=0, tgname name, tgfoid oid, tgtype int2, "
     "tgenabled char, tgisinternal bool=f, tgconstrrelid oid=0, tgconstrindid oid=0, "
     "tgconstraint oid=0, tgdeferrable bool=f, tginitdeferred bool=f",
     ReadTriggers},
    {2617, "pg_operator",
     "oid oid, oprname name, oprnamespace oid=11, oprowner oid=10, oprkind char, oprleft oid, "
     "oprright oid, oprcode regproc=0",
     ReadOperators},
    {2605, "pg_cast",
     "oid oid, castsource oid, casttarget oid, castfunc oid=0, castcontext char, castmethod char",
     ReadCasts},
    {2616, "pg_opclass",
     "oid oid, opcmethod oid, opcname name, opcnamespace oid=11, opcowner oid=10, "
     "opcintype oid, opcdefault bool",
     ReadOperatorClasses},
};

}  // namespace

std::span<const RelationDefinition> GetCatalogFunctionRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
