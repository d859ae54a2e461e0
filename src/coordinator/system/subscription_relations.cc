// pg_subscription and pg_stat_subscription.
#include "coordinator/system/relation.h"
#include "metadata/snapshot.h"
#include "subscription/pgoutput.h"
#include "types/array.h"

namespace kintsugi::coordinator {
namespace {

using subscription::FormatLsn;

void ReadSubscriptions(const SystemContext& context, RowBuilder& rows) {
  const bool is_superuser = context.catalog.IsSuperuser(context.role_id);
  for (const catalog::Subscription& entry : context.catalog.data().subscriptions()) {
    std::vector<types::Value> names;
    for (const std::string& name : entry.publication_names()) {
      names.push_back(types::Value::Text(name));
    }
    rows.Add({entry.id(), catalog::GetDatabaseOid(entry.database_id()), entry.name(),
              entry.access().owner_role_id(), entry.is_enabled(),
              KeepIf(is_superuser, entry.connection_string()), KeepIfNotEmpty(entry.slot_name()),
              types::MakeArray(types::oid::kText, names)});
  }
}

void ReadStatuses(const SystemContext& context, const metadata::Snapshot& snapshot,
                  RowBuilder& rows) {
  const bool is_superuser = context.catalog.IsSuperuser(context.role_id);
  for (const catalog::Subscription& entry : snapshot.catalog->data().subscriptions()) {
    metadata::SubscriptionStatus status;
    status.set_phase("starting");
    for (const auto& other : snapshot.subscription_statuses) {
      if (other->subscription_id() == entry.id()) status = *other;
    }
    const bool has_position = status.applied_lsn() != 0;
    rows.Add({entry.id(), entry.name(), KeepIf(has_position, FormatLsn(status.received_lsn())),
              MakeTimestamp(status.last_send_time_us()),
              MakeTimestamp(status.last_receipt_time_us()),
              KeepIf(has_position, FormatLsn(status.applied_lsn())),
              MakeTimestamp(status.applied_commit_time_us()),
              entry.is_enabled() ? Cell(status.phase()) : Cell("disabled"),
              KeepIf(has_position, status.source_lsn() - status.applied_lsn()), status.row_count(),
              KeepIf(is_superuser, KeepIfNotEmpty(status.last_error()))});
  }
}

const RelationDefinition kRelations[] = {
    {6100, "pg_subscription",
     "oid oid, subdbid oid, subname name, subowner oid, subenabled bool, subbinary bool=f, "
     "substream bool=f, subtwophasestate char=d, subdisableonerr bool=f, subconninfo text, "
     "subslotname name, subsynccommit text=off, subpublications _text",
     ReadSubscriptions},
    {.oid = 12251,
     .name = "pg_stat_subscription",
     .columns = "subid oid, subname name, pid int4=null, relid oid=null, received_lsn text, "
                "last_msg_send_time timestamptz, last_msg_receipt_time timestamptz, "
                "latest_end_lsn text, latest_end_time timestamptz, phase text, lag_bytes int8, "
                "row_count int8, last_error text",
     .read_latest = ReadStatuses},
};

}  // namespace

std::span<const RelationDefinition> GetSubscriptionRelations() { return kRelations; }

}  // namespace kintsugi::coordinator
