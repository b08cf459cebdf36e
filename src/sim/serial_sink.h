// Lets roots that run on different threads share one RecordSink.
#pragma once

#include <functional>
#include <mutex>

#include "record/sink.h"

namespace lastin::sim {

class SerialSink final : public RecordSink {
 public:
  SerialSink(RecordSink* sink, std::function<void()> after_record)
      : sink_(sink), after_record_(std::move(after_record)) {}

  void open(BarrierId barrier, const BarrierInfo& info) override {
    const std::scoped_lock lock(mutex_);
    sink_->open(barrier, info);
  }
  void append(BarrierId barrier, RecordColumns columns) override {
    const std::scoped_lock lock(mutex_);
    sink_->append(barrier, std::move(columns));
    if (after_record_) after_record_();
  }
  void append(BarrierId barrier, Record record) override {
    const std::scoped_lock lock(mutex_);
    sink_->append(barrier, std::move(record));
    if (after_record_) after_record_();
  }
  void drop(BarrierId barrier, Generation generation, const std::string& reason) override {
    const std::scoped_lock lock(mutex_);
    sink_->drop(barrier, generation, reason);
  }
  void close(BarrierId barrier, const std::string& failure) override {
    const std::scoped_lock lock(mutex_);
    sink_->close(barrier, failure);
  }
  void add_totals(const TotalsWindow& window) override {
    const std::scoped_lock lock(mutex_);
    sink_->add_totals(window);
  }
  void waiting_for(BarrierId barrier, Generation open, const NodeSet& missing) override {
    const std::scoped_lock lock(mutex_);
    sink_->waiting_for(barrier, open, missing);
  }
  void silent(const Silence& silence) override {
    const std::scoped_lock lock(mutex_);
    sink_->silent(silence);
  }

 private:
  std::mutex mutex_;
  RecordSink* sink_;
  std::function<void()> after_record_;
};

}  // namespace lastin::sim
