#pragma once

#include <deque>
#include <set>

#include "history/catalog_history.hpp"

namespace wabp {

/// The log of one master.
struct HistorySource {
  const AreaCatalog* catalog = nullptr;
  std::function<LogPage(const PageQuery&)> read_page;
  /// Asks the running master whether its log is complete. Returns nullopt if it does not answer.
  std::function<std::optional<bool>()> query_completeness;
};

/// What the masters of an area logged about one fault in one zone.
struct FaultHistory {
  /// The names and settings at the time of the fault.
  const AreaCatalog* catalog = nullptr;
  /// The decision's window, or without a decision the earliest candidate window of a refusal.
  Window window;
  std::set<ByteVector> entries;
  /// The number of logs that hold a decision.
  std::size_t decision_copy_count = 0;
  bool is_saved = false;

  /// Returns the entries of type `Entry`.
  template <class Entry>
  std::vector<Entry> get_entries() const {
    std::vector<Entry> selected;
    for (const ByteVector& bytes : entries) {
      if (Decoder decoder(bytes); decoder.read_value<std::uint8_t>() == Entry::kTypeCode) {
        decoder.read(selected.emplace_back());
      }
    }
    return selected;
  }
};

/// Reads the union of several logs in the order of the windows' starts, with bounded memory.
class MergedHistory {
 public:
  MergedHistory(const std::vector<HistorySource>& sources, const PageQuery& query);

  /// Returns nullopt after the last fault. Throws if a source fails after its first page.
  std::optional<FaultHistory> read_fault();

  /// True if, in every area, a readable log has merged its peer's. The flag stored in a log may be of any age, so if
  /// its master does not answer, it counts only together with the peer's log.
  bool is_complete() const;
  std::vector<HistorySource> get_readable_sources() const;
  /// `area` must have a readable source.
  const CatalogHistory& get_catalogs(AreaId area) const { return catalogs_.at(area); }
  /// One message for each source that could not be read.
  const std::vector<std::string>& get_errors() const { return errors_; }

 private:
  struct Cursor {
    HistorySource source;
    std::optional<Tick> next_tick;
    std::deque<FaultHistory> windows;
  };

  struct AreaCoverage {
    std::size_t log_count = 0;
    bool is_confirmed_complete = false;
    bool has_unconfirmed_flag = false;
  };

  bool is_before(const Window& first, const Window& second) const;
  void load_page(Cursor& cursor, const LogPage& page) const;
  /// Moves the next window from the cursors to `lookahead_`. Returns false if there is none.
  bool merge_next_window();

  PageQuery query_;
  std::vector<Cursor> cursors_;
  std::deque<FaultHistory> lookahead_;
  std::map<AreaId, AreaCoverage> areas_;
  std::map<AreaId, CatalogHistory> catalogs_;
  std::vector<std::string> errors_;
};

/// Returns the query whose result contains the fault with `window`, with its local entries.
PageQuery make_fault_query(const Window& window);

/// Returns the first remaining fault of `history` that has an entry for `window`.
std::optional<FaultHistory> find_fault(MergedHistory& history, const Window& window);

/// Returns the error message for a `window` that find_fault() did not find.
std::string describe_missing_fault(const MergedHistory& history, const Window& window);

}  // namespace wabp
