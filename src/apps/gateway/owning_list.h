#pragma once

#include <boost/intrusive/list.hpp>
#include <memory>
#include <utility>

namespace vantage {

// The base of a connection object that lives until it calls Destroy() or its list is destroyed.
class OwnedObject : public boost::intrusive::list_base_hook<
                        boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  OwnedObject() = default;
  OwnedObject(const OwnedObject&) = delete;
  OwnedObject& operator=(const OwnedObject&) = delete;
  virtual ~OwnedObject() = default;

  // Identifies the listener that accepted the connection, if it is known.
  virtual const void* GetOrigin() const { return nullptr; }

 protected:
  void Destroy() { delete this; }
};

// Owns objects without an allocation or a back pointer per object.
class OwningList {
 public:
  OwningList() = default;
  OwningList(const OwningList&) = delete;
  OwningList& operator=(const OwningList&) = delete;
  ~OwningList() { Clear(); }

  void Clear() { objects_.clear_and_dispose(std::default_delete<OwnedObject>()); }
  // Destroys the objects with that GetOrigin().
  void RemoveByOrigin(const void* origin) {
    objects_.remove_and_dispose_if(
        [origin](const OwnedObject& object) { return object.GetOrigin() == origin; },
        std::default_delete<OwnedObject>());
  }

  template <typename T, typename... Arguments>
  T& Emplace(Arguments&&... arguments) {
    T* object = new T(std::forward<Arguments>(arguments)...);
    objects_.push_back(*object);
    return *object;
  }

 private:
  boost::intrusive::list<OwnedObject, boost::intrusive::constant_time_size<false>> objects_;
};

}  // namespace vantage
