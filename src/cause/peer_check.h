// Asks a few other nodes how long they took for the ops that a record would blame. Peers need no
// history, so a first or rare run can be judged, and they tell when all nodes did alike.
#pragma once

#include <unordered_map>

#include "arrival/post.h"
#include "cause/ring.h"
#include "record/record.h"

namespace lastin {

// On a peer: answers from its ring.
void answer_peer_question(Ring& ring, Post& post, ByteReader& in);

// On a barrier's root, for one record at a time.
class PeerCheck {
 public:
  PeerCheck(BarrierId barrier, NodeSet members, Post& post)
      : barrier_(barrier), members_(std::move(members)), post_(post) {}

  // For a record with its chains, whose first arrival lies at `path_end_ns`. Mostly it asks nobody.
  void ask(const Record& record, Nanos path_end_ns);
  // Takes an answer, after its barrier's id.
  void on_answer(ByteReader& in);
  [[nodiscard]] bool awaits_answers() const { return unanswered_ > 0; }
  void give_up() { unanswered_ = 0; }

  // Before the causes are chosen: judges the links that had no baseline.
  void judge_links(Record& record) const;
  // After that.
  void set_scopes(Record& record);

 private:
  struct Suspect {
    Link link;
    std::vector<Nanos> peers_ns;
    bool asked = false;  // Otherwise those are of an earlier run.
  };
  struct Recent {
    Nanos seen_until_ns = 0;  // Until then, another unusual run recurs.
    Nanos until_ns = 0;       // And the answers stand.
    NodeId node{};
    bool alike = false;
    Nanos duration_ns = 0;
    std::vector<Nanos> peers_ns;
  };

  void ask_about(const Link& link, Nanos end_ns, Nanos triggered_ns);
  [[nodiscard]] NodeSet peers_of(NodeId node) const;

  BarrierId barrier_;
  NodeSet members_;
  Post& post_;
  Generation generation_{};
  std::vector<Suspect> suspects_;
  std::size_t unanswered_ = 0;
  std::unordered_map<std::uint64_t, Recent> recent_;  // By label.
};

}  // namespace lastin
