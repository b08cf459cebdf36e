#include "serve/shared_answers.h"

#include <gtest/gtest.h>

#include <thread>

namespace lastin::serve {
namespace {

using Turn = SharedAnswers::Turn;

// Later than any before it, however coarse the clock is.
SharedAnswers::Clock::time_point next_moment() {
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  return SharedAnswers::Clock::now();
}

void give(SharedAnswers& answers, const std::string& question, const std::string& body,
          SharedAnswers::State state) {
  std::get<Turn>(answers.ask(question, next_moment(), state))([&] {
    return SharedAnswers::Made{{.body = body}, state};
  });
}

TEST(SharedAnswers, AnAnswerAboutALiveRunServesOnlyThoseWhoAskedBeforeItBegan) {
  SharedAnswers answers(1000);
  const auto early = next_moment();
  const Turn turn = std::get<Turn>(answers.ask("top", early, {}));
  EXPECT_TRUE(std::holds_alternative<SharedAnswers::Wait>(answers.ask("top", early, {})));
  EXPECT_TRUE(std::holds_alternative<Turn>(answers.ask("profile", early, {})));
  SharedAnswers::Clock::time_point meanwhile;
  turn([&] {
    meanwhile = next_moment();
    return SharedAnswers::Made{{.body = "rows"}};
  });
  EXPECT_EQ(std::get<Response>(answers.ask("top", early, {})).body, "rows");
  EXPECT_TRUE(std::holds_alternative<Turn>(answers.ask("top", meanwhile, {})));
}

TEST(SharedAnswers, AnAnswerAboutAnEndedRunLastsWhileThatStaysTheSame) {
  SharedAnswers answers(1000);
  give(answers, "top", "rows", 7);
  EXPECT_EQ(std::get<Response>(answers.ask("top", next_moment(), 7)).body, "rows");
  EXPECT_TRUE(std::holds_alternative<Turn>(answers.ask("top", next_moment(), 8)));
  EXPECT_TRUE(std::holds_alternative<Turn>(answers.ask("top", next_moment(), {})));
}

TEST(SharedAnswers, AFailureIsNotSharedAndPassesTheTurnOn) {
  SharedAnswers answers(1000);
  const auto asked_at = next_moment();
  const auto fail = []() -> SharedAnswers::Made { throw std::runtime_error("unsure"); };
  EXPECT_THROW(std::get<Turn>(answers.ask("top", asked_at, 7))(fail), std::runtime_error);
  EXPECT_TRUE(std::holds_alternative<Turn>(answers.ask("top", asked_at, 7)));
}

TEST(SharedAnswers, TheAnswerThatWasUsedLongestAgoMakesRoom) {
  SharedAnswers answers(1000);
  const std::string body(400, 'x');
  give(answers, "a", body, 7);
  give(answers, "b", body, 7);
  answers.ask("a", next_moment(), 7);
  give(answers, "c", body, 7);
  EXPECT_TRUE(std::holds_alternative<Response>(answers.ask("a", next_moment(), 7)));
  EXPECT_TRUE(std::holds_alternative<Turn>(answers.ask("b", next_moment(), 7)));
}

}  // namespace
}  // namespace lastin::serve
