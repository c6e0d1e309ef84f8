package io.github.cinderholt.meridian.spring;

import org.springframework.context.ApplicationEventPublisher;
import org.springframework.context.ApplicationListener;
import org.springframework.context.event.SimpleApplicationEventMulticaster;
import org.springframework.context.support.AbstractApplicationContext;
import org.springframework.integration.leader.event.OnRevokedEvent;
import org.springframework.util.ErrorHandler;

/** Spring ends a publication at the first exception, but a later listener may stop the work. */
final class RevocationPublisher {
  private RevocationPublisher() {}

  /** After an exception, publishes {@code event} again, and this time skips no listener. */
  static void publishEvent(
      ApplicationEventPublisher publisher, OnRevokedEvent event, ErrorHandler errorHandler) {
    try {
      publisher.publishEvent(event);
    } catch (Throwable error) {
      errorHandler.handleError(error);
      Object next = publisher;
      while (next instanceof AbstractApplicationContext context) {
        publishToEachListener(context, event, errorHandler);
        next = context.getParent();
      }
    }
  }

  private static void publishToEachListener(
      AbstractApplicationContext context, OnRevokedEvent event, ErrorHandler errorHandler) {
    SimpleApplicationEventMulticaster multicaster =
        new SimpleApplicationEventMulticaster(context.getBeanFactory());
    multicaster.setErrorHandler(errorHandler);
    context.getApplicationListeners().forEach(multicaster::addApplicationListener);
    for (String name : context.getBeanNamesForType(ApplicationListener.class, true, false)) {
      multicaster.addApplicationListenerBean(name);
    }
    multicaster.multicastEvent(event);
  }
}
