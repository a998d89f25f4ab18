#include "testbed/simulation/worker_pool.hpp"

#include <algorithm>
#include <utility>

namespace wabp {
namespace {

/// Fewer tasks take less time than waking the threads.
constexpr std::size_t kMinParallelTaskCount = 8;

}  // namespace

WorkerPool::WorkerPool(std::size_t task_count, std::function<void(std::size_t)> run_task)
    : run_task_(std::move(run_task)), is_pending_(task_count) {}

WorkerPool::~WorkerPool() {
  is_stopping_ = true;
  ++generation_;
  generation_.notify_all();
}

void WorkerPool::run_tasks(std::span<const std::size_t> task_indices, std::size_t thread_count) {
  while (thread_count_ < thread_count) {
    threads_.emplace_back(&WorkerPool::run_worker, this, thread_count_++);
  }
  if (threads_.empty() || task_indices.size() < kMinParallelTaskCount) {
    std::ranges::for_each(task_indices, std::ref(run_task_));
    return;
  }
  unfinished_count_ = static_cast<int>(task_indices.size());
  for (const std::size_t task_index : task_indices) {
    is_pending_[task_index].store(true, std::memory_order_release);
  }
  ++generation_;
  generation_.notify_all();
  run_pending_tasks(0);
  // This waits only for tasks that have started, and so not for a thread that has no core.
  while (const int count = unfinished_count_) {
    unfinished_count_.wait(count);
  }
  if (has_exception_.exchange(false)) {
    std::rethrow_exception(exception_);
  }
}

void WorkerPool::run_worker(std::size_t thread_index) {
  for (int generation = generation_; !is_stopping_; generation = generation_) {
    run_pending_tasks(thread_index);
    generation_.wait(generation);
  }
}

void WorkerPool::run_pending_tasks(std::size_t thread_index) {
  for (std::size_t task_index = thread_index; task_index < is_pending_.size(); task_index += thread_count_) {
    run_if_pending(task_index);
  }
  for (std::size_t task_index = is_pending_.size(); task_index-- > 0;) {
    run_if_pending(task_index);
  }
}

void WorkerPool::run_if_pending(std::size_t task_index) {
  if (!is_pending_[task_index].load(std::memory_order_relaxed) || !is_pending_[task_index].exchange(false)) {
    return;
  }
  try {
    run_task_(task_index);
  } catch (...) {
    if (!has_exception_.exchange(true)) {
      exception_ = std::current_exception();
    }
  }
  if (--unfinished_count_ == 0) {
    unfinished_count_.notify_one();
  }
}

}  // namespace wabp
