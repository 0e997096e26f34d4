#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/error.h"

struct sqlite3;
struct sqlite3_stmt;

namespace vantage::transfer {

// An SQLite connection, opened by its first query. A cursor excludes other threads. The first error
// is latched and later queries return no rows, so check GetStatus() before acting on a missing row.
class Database {
 public:
  // The rows of one query. Only one cursor per SQL text may exist at a time.
  class Cursor {
   public:
    // Advances to the next row, and returns false after the last one.
    bool ReadRow();
    int64_t GetInteger(int column_index) const;
    // Valid until the next ReadRow().
    ByteView GetBlob(int column_index) const;
    std::string GetText(int column_index) const {
      return std::string(AsText(GetBlob(column_index)));
    }

   private:
    friend class Database;
    Cursor(Database& database, std::string_view sql);
    void BindParameter(int64_t value);
    void BindParameter(ByteView value);
    // Binds a blob, because paths need not be UTF-8.
    void BindParameter(std::string_view value) { BindParameter(AsBytes(value)); }

    Database& database_;
    std::unique_lock<std::recursive_mutex> lock_;
    std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)> statement_;
    int parameter_count_ = 0;
  };

  // `setup_sql` runs when the connection opens.
  Database(std::string path, std::string setup_sql);
  // A private database that keeps 8 MB in memory and the rest in an unlinked file in $TMPDIR or
  // /var/tmp. It holds the tables that grow with a tree.
  static Database CreateTemporary(std::string_view schema_sql);

  // `sql` must be a string literal.
  Cursor RunQuery(std::string_view sql, const auto&... parameters) {
    Cursor cursor(*this, sql);
    (cursor.BindParameter(parameters), ...);
    return cursor;
  }
  // Returns the number of changed rows.
  int RunStatement(std::string_view sql, const auto&... parameters) {
    Cursor cursor = RunQuery(sql, parameters...);
    cursor.ReadRow();
    return CountChangedRows();
  }

  Result<> GetStatus() const;
  bool IsCorrupt() const;

 private:
  // Returns null after an error.
  sqlite3_stmt* PrepareStatement(std::string_view sql);
  int CountChangedRows() const;
  void RecordResult(int result_code);

  std::unique_ptr<std::recursive_mutex> mutex_ = std::make_unique<std::recursive_mutex>();
  std::string path_;
  std::string setup_sql_;
  std::unique_ptr<sqlite3, int (*)(sqlite3*)> connection_;
  std::map<std::string_view, std::unique_ptr<sqlite3_stmt, int (*)(sqlite3_stmt*)>> statements_;
  int error_code_ = 0;
  bool lacks_descriptors_ = false;
};

}  // namespace vantage::transfer
