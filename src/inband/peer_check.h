// Asks a few other nodes how long they took for the ops that a record would blame. Peers need no
// history, so a first or rare run can be judged, and they tell when all nodes did alike.
#pragma once

#include <random>
#include <span>
#include <unordered_map>

#include "blame/cause_parts.h"
#include "blame/split.h"
#include "inband/run_matcher.h"
#include "inband/sender_check.h"

namespace lastin {

// On a barrier's root, for one record at a time. Mostly it asks nobody.
class PeerCheck {
 public:
  // `layout` must outlive it.
  PeerCheck(BarrierId barrier, NodeSet members, const Layout& layout, Post& post)
      : barrier_(barrier),
        members_(std::move(members)),
        layout_(layout),
        world_(layout.world().members()),
        post_(post) {}

  // These four in turn, the second and the last once no answer is awaited. First, for a record
  // with its chains, whose path runs from `since_ns` to `path_end_ns`, or to `waited_end_ns` on
  // that of `waited_on`: about the links with no baseline.
  void ask_about_links(const Record& record, std::span<const ChainTail> tails, Nanos path_end_ns,
                       Nanos waited_end_ns, Nanos since_ns);
  void judge_links(Record& record) const;
  // Once the causes are chosen. If asking has put the records `behind`, the answers about a recent,
  // like run will do.
  void ask_about_causes(const Record& record, bool behind);
  // Splits each op's cause between all nodes and its own, and takes a wait that all had off its
  // node. `pauses` has one for each cause.
  CommonExcess divide_causes(Record& record, std::span<const PausedTime> pauses);

  // Takes an answer, after its barrier's id.
  void on_answer(ByteReader& in);
  [[nodiscard]] bool awaits_answers() const { return unanswered_ > 0; }
  // Whether a delay would read `unknown` without the answers that are awaited, some of which are
  // from the barrier's members.
  [[nodiscard]] bool depends_on_members() const;
  void give_up();
  // With no time, peers count as if they had not answered.
  void set_has_time(bool has_time) { has_time_ = has_time; }

 private:
  // A link that may be a cause.
  struct Suspect {
    OpRef run;
    std::optional<Nanos> typical_ns;
    PeerQuestion question;
    // The generation was slow since it ran at all.
    bool occasional = false;

    [[nodiscard]] bool is(const Link& link) const {
      return run == OpRef{link.node, link.op_id} && question.duration_ns == link.duration_ns;
    }
    [[nodiscard]] Nanos expected_ns() const { return occasional ? 0 : typical_ns.value_or(0); }
    [[nodiscard]] Nanos excess_ns() const { return question.duration_ns - typical_ns.value_or(0); }
  };
  struct Inquiry {
    // A cause's runs that each lost too little to be asked about. Its suspect is their mean.
    struct Brief {
      std::uint32_t least_link = 0;
      std::uint32_t most_link = 0;
      Nanos excess_ns = 0;  // Their sum.
    };
    // The wait before a link, with a cause's stall in it. Its suspect has the wait's times.
    struct Wait {
      std::uint32_t link = 0;
      CauseKind kind{};
      Nanos stall_ns = 0;  // These two are excess.
      Nanos all_stalls_ns = 0;
    };

    Suspect suspect;
    std::vector<Nanos> peers_ns;
    NodeSet asked;  // Empty if those are of an earlier run.
    NodeSet awaited;
    NodeSet unheard;
    NodeSet sample;   // Those that were picked with no regard to what they run,
    NodeSet ran;      // those that had a like run,
    NodeSet runners;  // and those that ever had one.
    std::size_t answered = 0;
    std::size_t unsure = 0;
    bool searched = false;
    bool widened = false;
    bool lesser = false;              // It is not its cause's worst run.
    std::vector<PeerAnswer> answers;  // Only if the run has a number.
    std::optional<Brief> brief;
    std::optional<Wait> wait;
    std::optional<Nanos> own_usual_ns;  // The answer of its own node.

    void count(const PeerAnswer& answer, std::optional<Nanos> duration_ns);
    [[nodiscard]] PeerVotes votes() const;
    [[nodiscard]] Nanos excess_ns() const;
    [[nodiscard]] PeerExcess peers() const;
    // Some were late and some were not, so that a few cannot speak for all.
    [[nodiscard]] bool is_divided() const;
    [[nodiscard]] bool is_mostly_common() const;
    // For a run with no baseline: what the peers took, if that was clearly less.
    [[nodiscard]] std::optional<Nanos> quicker_peers_ns() const;
    // What the run should have taken, if by the answers it took unusually long.
    [[nodiscard]] std::optional<Nanos> exceeded_ns() const;
  };
  // What was last learnt about a kind of op.
  struct Recent {
    Nanos until_ns = 0;  // The answers stand until then.
    NodeId node{};
    bool alike = false;
    Nanos excess_ns = 0;
    std::vector<Nanos> peers_ns;
    NodeSet runners;  // A few, if they had to be searched for.
    Nanos next_search_ns = 0;
  };

  [[nodiscard]] Nanos end_ns_of(const Chain& chain, const Record& record) const;
  void list_suspects(const Record& record, std::size_t index, const ChainTail& tail, Nanos end_ns);
  void ask_about_more_links();
  Recent& recent_of(const Suspect& suspect);
  [[nodiscard]] const Suspect* suspect_of(const Link& link) const;
  [[nodiscard]] const Inquiry* inquiry_of(const Link& link) const;
  void ask_about_cause(const Suspect& suspect, Nanos sum_ns, bool behind);
  void ask_about_lesser_runs(const Cause& cause, const Record& record);
  void ask_about_brief_runs(std::span<const TimedDelay> runs, std::size_t long_runs,
                            const Record& record);
  void ask_about_wait(const Cause& cause, const Record& record);
  void share_waits(Record& record, std::span<const PausedTime> pauses) const;
  void match_runs();
  void judge_brief_runs(const Cause& cause, const Record& record,
                        std::vector<JudgedRun>& judged) const;
  // It is one of so many `runs` of its cause.
  [[nodiscard]] Blamed split_run(const Link& run, std::uint32_t runs,
                                 const PausedTime& pause) const;
  std::vector<Cause> divide(Cause cause, const PausedTime& pause, const Record& record,
                            CommonExcess& common) const;
  [[nodiscard]] std::optional<Cause> unjudged_cause(const Record& record) const;
  void remember_answers();
  void inquire(const Suspect& suspect);
  [[nodiscard]] NodeSet sample_of(const NodeSet& among, NodeId node, std::size_t count) const;
  void follow_up(std::size_t inquiry);
  void widen(std::size_t inquiry);
  void send(std::size_t inquiry, const NodeSet& peers);

  BarrierId barrier_;
  NodeSet members_;
  const Layout& layout_;
  const NodeSet& world_;
  Post& post_;
  std::unordered_map<KindId, Recent> recent_;
  RunMatcher matcher_;
  std::minstd_rand0 seeds_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): runs are to repeat
  NodeSet silent_;              // They owe an answer, and until it comes are not asked again.
  // Of the current record.
  Generation generation_{};
  std::uint32_t seed_ = 0;  // Of its samples.
  Nanos triggered_ns_ = 0;
  Nanos since_ns_ = 0;
  Nanos path_end_ns_ = 0;
  Nanos waited_end_ns_ = 0;
  std::vector<Suspect> suspects_;
  std::vector<const Suspect*> unjudged_;  // Yet to be asked about, the shortest first.
  std::vector<Inquiry> inquiries_;
  std::vector<std::size_t>
      unsearched_;  // Those whose further questions are left for the next round.
  std::size_t unanswered_ = 0;
  std::size_t searched_nodes_ = 0;
  bool gave_up_ = false;
  bool has_time_ = true;
};

}  // namespace lastin
