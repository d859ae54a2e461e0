#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "health/datagram.pb.h"

namespace kintsugi::health {

// The current Datagram with a nonempty report of each observer.
using Reports = std::map<NodeId, Datagram>;

inline std::string_view GetHost(std::string_view address) {
  return address.substr(0, address.rfind(':'));
}

// Returns what `datagram` reports about that incarnation of the node.
Symptom FindSymptom(const Datagram& datagram, NodeId node_id, Incarnation incarnation);

// Decides from the observers' reports which workers are suspected. It does no I/O.
//
// A worker is suspected while most of its observers in other racks, and at least two, report it.
// Observers that are down or suspected themselves do not count. If more workers are reported than
// one rack and a tenth of the cluster, the cause is general, and no further one is suspected.
//
// While shards wait for repair after a failure in another rack, only silence counts. The survivors
// are then overloaded, and removing the slowest would add to their load.
//
// A suspicion is confirmed once the worker has been silent for the failure timeout, or has had any
// symptom without a break for ten times as long. Machines pause independently, so the silence of
// most of a rack is suspected even if it is short, and is confirmed at once.
class Arbiter {
 public:
  struct Worker {
    NodeId node_id = 0;
    Incarnation incarnation = 0;
    std::string rack;
    bool is_up = false;
    std::string host;
  };

  explicit Arbiter(int64_t failure_timeout_us) : failure_timeout_us_(failure_timeout_us) {}

  // Racks should alternate in `ring`.
  void SetWorkers(const std::vector<Worker>& ring);
  // Returns the worker's neighbours in the ring. The relation is symmetric.
  std::vector<NodeId> GetObserverIds(NodeId node_id) const;
  // Call it when the reports or the workers have changed, and periodically.
  void Update(const Reports& reports, int64_t now_us);

  void set_has_degraded_shards(bool value) { has_degraded_shards_ = value; }
  const std::map<NodeId, Symptom>& suspects() const { return suspects_; }
  const std::set<NodeId>& confirmed_ids() const { return confirmed_ids_; }

 private:
  struct Member {
    int64_t ComputeExtensionUs() const;

    Worker worker;
    std::vector<NodeId> observer_ids;
    // Of the suspicions in close succession: their number, and their time with a symptom other
    // than silence.
    int suspicion_count = 0;
    int64_t slow_time_us = 0;
    int64_t suspected_until_us = 0;
    // The last times at which a suspect was not agreed to have any symptom, and to be silent.
    int64_t healthy_at_us = 0;
    int64_t responsive_at_us = 0;
    bool is_secondary_suspect = false;  // The suspicion began during another rack's repair.
  };

  Symptom FindAgreedSymptom(const Member& subject, const Reports& reports) const;
  bool CountsOnlySilence(const Member& subject) const;
  bool IsWithinLimit(const std::map<NodeId, Symptom>& suspects) const;
  // Returns the silent workers of the racks in which they are most, and on several machines.
  std::set<NodeId> FindSilentRackWorkers(const std::map<NodeId, Symptom>& agreed) const;
  void ConfirmSuspects(const std::map<NodeId, Symptom>& agreed, int64_t now_us);

  const int64_t failure_timeout_us_;
  std::map<NodeId, Member> members_;
  std::map<NodeId, Symptom> suspects_;
  std::set<NodeId> confirmed_ids_;
  std::map<std::string, size_t> up_counts_by_rack_;
  std::set<std::string> racks_with_down_workers_;
  int64_t updated_at_us_ = 0;
  bool has_degraded_shards_ = false;
};

}  // namespace kintsugi::health
